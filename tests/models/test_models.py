"""Checks the Spin models exhaustively, and that each planted bug makes its model fail."""

import os
import re
import subprocess
from pathlib import Path

import pytest

MODEL_DIRECTORY = Path(__file__).resolve().parents[2] / "models"
# The largest bounds take minutes and up to 7 GiB.
FULL_CHECK = pytest.mark.skipif(
    "STRIPELINE_FULL_MODELS" not in os.environ, reason="set STRIPELINE_FULL_MODELS=1"
)
# These need three generations; two find the others sooner.
THREE_GENERATION_VARIANTS = (
    "BUG_APPEND_WITH_TWO_MEMBERS",
    "BUG_MIX_VOTER_SETS",
    "BUG_ORDER_BY_INDEX",
    "BUG_PROMISE_BY_LATER_PROCESS",
)
FAILING_VARIANTS = [
    (model.stem, macro)
    for model in sorted(MODEL_DIRECTORY.glob("*.pml"))
    for macro in sorted(set(re.findall(r"\b(?:BUG|REACH)_[A-Z_]+", model.read_text())))
]


def verify_model(model: str, directory: Path, *macros: str) -> str:
    """Returns the verifier's report. Processes may block forever, so end states are ignored."""
    for command in (
        ["spin", *(f"-D{macro}" for macro in macros), "-a", str(MODEL_DIRECTORY / f"{model}.pml")],
        ["clang-19", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=8192", "-o", "pan", "pan.c"],
    ):
        subprocess.run(command, cwd=directory, check=True)
    verifier = [str(directory / "pan"), "-E", "-n", "-m100000"]
    return subprocess.run(verifier, cwd=directory, capture_output=True, text=True).stdout


@pytest.mark.parametrize(
    ("model", "bounds"),
    [
        ("commit", "DEFAULT_BOUNDS"),
        ("packing", "DEFAULT_BOUNDS"),
        ("bucket_deletion", "DEFAULT_BOUNDS"),
        ("copy_intent", "DEFAULT_BOUNDS"),
        ("slot_move", "DEFAULT_BOUNDS"),
        ("slot_move", "HAS_PUT=0 LAST_MOVE=2 LAST_BATCH=4"),
        ("slot_move", "ROLLBACKS=0 LAST_MOVE=3 LAST_BATCH=5"),
        ("guard", "LAST_GENERATION=2"),
        ("guard", "MAX_DAMAGED_DISKS=1"),
        ("guard", "LAST_GENERATION=2 REQUIRE_ALL_VOTERS"),
        ("guard", "LAST_GENERATION=2 ONLY_EMPTY_DISKS"),
        ("guard", "LAST_GENERATION=2 REPLACED_VOTERS=1"),
        ("guard", "LAST_GENERATION=2 REPLACED_VOTERS=2"),
        ("guard", "MAX_DAMAGED_DISKS=0 REPLACED_VOTERS=1"),
        pytest.param("guard", "DEFAULT_BOUNDS", marks=FULL_CHECK),
        pytest.param("slot_move", "LAST_MOVE=2 LAST_BATCH=4", marks=FULL_CHECK),
    ],
)
def test_model_holds(model: str, bounds: str, tmp_path: Path) -> None:
    report = verify_model(model, tmp_path, *bounds.split())
    print(report)
    assert "errors: 0" in report
    assert "Search not completed" not in report and "depth too small" not in report


@pytest.mark.parametrize(("model", "macro"), FAILING_VARIANTS)
def test_variant_fails(model: str, macro: str, tmp_path: Path) -> None:
    bound = f"LAST_GENERATION={3 if macro in THREE_GENERATION_VARIANTS else 2}"
    assert re.search(r"pan:\d+: assertion violated", verify_model(model, tmp_path, macro, bound))
