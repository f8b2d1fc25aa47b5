"""Runs requests through `stripeline-lab-client`, for rates that Python clients cannot reach."""

import os
import subprocess
import tempfile
import urllib.parse
from collections.abc import Iterable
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
    due_time: float = 0.0  # 0 sends the request as soon as a connection is free.


class Result(NamedTuple):
    due_time: float
    latency_ms: float  # From `due_time`.
    lag_ms: float  # From `due_time` until the client sent the request.
    outcome: str
    cause: str


class CompiledClient(NamedTuple):
    program: Path
    access: S3Access  # With one endpoint.

    def run_requests(self, requests: Iterable[Request], connection_count: int) -> list[Result]:
        """Returns the result of each request, in order."""
        url = urllib.parse.urlsplit(self.access.endpoints[0])
        command = [str(self.program), f"--host={url.hostname}", f"--port={url.port}"]
        environment = os.environ | {
            "AWS_ACCESS_KEY_ID": self.access.access_key,
            "AWS_SECRET_ACCESS_KEY": self.access.secret_key,
        }
        with tempfile.TemporaryFile("w+", errors="replace") as output:
            with subprocess.Popen(
                [*command, f"--connections={connection_count}"],
                stdin=subprocess.PIPE,
                stdout=output,
                env=environment,
                bufsize=1,
                text=True,
                start_new_session=True,  # Ctrl-C ends the requests, and then the program.
            ) as process:
                assert process.stdin
                for method, value, byte_range, due_time in requests:
                    process.stdin.write(
                        f"{method} /{value.key} {value.tag} {byte_range.start} {len(byte_range)} "
                        f"{due_time:.4f}\n"
                    )
            if process.returncode != 0:
                raise LabError(f"{self.program}: exit_status={process.returncode}")
            output.seek(0)
            return [result for _, result in sorted(map(_parse_result, output))]


def _parse_result(line: str) -> tuple[int, Result]:
    index, due, start, end, outcome, *cause = line.split(maxsplit=5)
    latency_ms, lag_ms = (round((float(text) - float(due)) * 1000, 1) for text in (end, start))
    return int(index), Result(float(due), latency_ms, lag_ms, outcome, "".join(cause).strip())
