"""Builds the libraries that tests preload into a cluster's processes."""

import subprocess
from pathlib import Path


def build_preload_library(source_name: str, output_path: Path) -> None:
    """Compiles the C file `source_name` of this directory."""
    source_path = Path(__file__).with_name(source_name)
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", output_path, source_path], check=True)
