"""Runs requests through `stripeline-lab-client`, for rates that Python clients cannot reach."""

import os
import subprocess
import urllib.parse
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from .dataset import Value
from .errors import LabError
from .s3 import S3Access

OK, FAILED, WRONG = "ok", "failed", "wrong"


class Request(NamedTuple):
    method: str  # GET or PUT
    value: Value
    byte_range: range


class Result(NamedTuple):
    key: str
    latency_ms: float
    outcome: str
    cause: str


class CompiledClient(NamedTuple):
    program: Path
    access: S3Access  # With one endpoint.

    def run_requests(self, requests: Sequence[Request], connection_count: int) -> list[Result]:
        """Returns the result of each request, in order."""
        url = urllib.parse.urlsplit(self.access.endpoints[0])
        command = [str(self.program), f"--host={url.hostname}", f"--port={url.port}"]
        environment = os.environ | {
            "AWS_ACCESS_KEY_ID": self.access.access_key,
            "AWS_SECRET_ACCESS_KEY": self.access.secret_key,
        }
        process = subprocess.run(
            [*command, f"--connections={connection_count}"],
            input="".join(
                f"{method} /{value.key} {value.tag} {byte_range.start} {len(byte_range)}\n"
                for method, value, byte_range in requests
            ),
            stdout=subprocess.PIPE,
            env=environment,
            errors="replace",
            check=False,
        )
        if process.returncode != 0:
            raise LabError(f"{self.program}: exit_status={process.returncode}")
        results = {}
        for line in process.stdout.split("\n")[:-1]:
            index, latency_ms, outcome, *cause = line.split(maxsplit=3)
            key = requests[int(index)].value.key
            results[int(index)] = Result(key, float(latency_ms), outcome, "".join(cause).strip())
        return [results[index] for index in range(len(requests))]
