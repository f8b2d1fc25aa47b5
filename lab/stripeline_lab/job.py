"""Runs the archival job as an operator would, with any mid-run changes of the share."""

import contextlib
import json
import logging
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from .admin import ClusterAdmin, Stripe
from .checks.cap import ShareChange
from .dataset import COLD_BUCKET
from .errors import LabError
from .linux import run_command
from .periodic import collect_periodically
from .scenario import Scenario

_LOGGER = logging.getLogger(__name__)
_POLL_INTERVAL_S = 0.02
_STRIPE_POLL_INTERVAL_S = 3.0
_REPORT_TIMEOUT_S = 10


class Job(NamedTuple):
    """One `stripeline archive run`, as seen from outside."""

    start_time: float
    end_time: float
    failure: str  # Empty if the command succeeded.
    status: dict[str, Any]  # The command's own JSON output.
    share_changes: Sequence[ShareChange]
    archive_report: dict[str, Any] | None = None  # That of `archive report`, if it succeeded.


def list_job_arguments(scenario: Scenario, strategy: str) -> list[str]:
    return [
        "--older-than=0s",
        f"--bucket={COLD_BUCKET}",
        f"--strategy={strategy}",
        f"--stripe-policy={scenario.archive.stripe_policy}",
    ]


class JobRunner:
    """Starts `archive run` on construction. Its output goes to job.json and job.log."""

    def __init__(
        self, admin: ClusterAdmin, job_arguments: Sequence[str], output_directory: Path
    ) -> None:
        self._admin = admin
        self._status_path = output_directory / "job.json"
        self._log_path = output_directory / "job.log"
        command = admin.build_command("archive", "run", *job_arguments, "--json")
        with self._status_path.open("w") as output, self._log_path.open("w") as log:
            self.start_time = time.time()
            self._process = subprocess.Popen(command, stdout=output, stderr=log)

    def wait_for_job(self, timeout_s: float, share_schedule: Sequence[tuple[float, float]]) -> Job:
        """Applies each (at_s, share) of the schedule, and cancels the job after `timeout_s`."""
        remaining_changes = sorted(share_schedule)
        changes = []
        failure = ""
        while self._process.poll() is None:
            elapsed_s = time.time() - self.start_time
            if elapsed_s > timeout_s:
                failure = f"the job did not finish within timeout_s={timeout_s:g}"
                self._cancel_job()
            elif remaining_changes and elapsed_s >= remaining_changes[0][0]:
                changes.append(ShareChange(time.time(), remaining_changes.pop(0)[1]))
                _LOGGER.info("set-share %g", changes[-1].share)
                run_command(
                    self._admin.build_command("archive", "set-share", str(changes[-1].share))
                )
            time.sleep(_POLL_INTERVAL_S)
        end_time = time.time()
        if self._process.returncode != 0 and not failure:
            last_lines = self._log_path.read_text().splitlines()[-1:]
            failure = f"exit_status={self._process.returncode} {' '.join(last_lines)}"
        status = json.loads(self._status_path.read_text() or "{}")
        archive_report = None
        with contextlib.suppress(LabError):  # A fault may be in force, or the version lacks it.
            archive_report = self._admin.run_json_command(
                "archive", "report", timeout_s=_REPORT_TIMEOUT_S
            )
        return Job(self.start_time, end_time, failure, status, changes, archive_report)

    def _cancel_job(self) -> None:
        self._process.kill()
        self._process.wait()
        with contextlib.suppress(LabError):  # The timeout is the failure to report.
            self._status_path.write_text(
                json.dumps(self._admin.run_json_command("archive", "status"))
            )
            self._admin.run_json_command("archive", "cancel")


class StripeCollector:
    """Remembers every stripe that was ever listed, since compaction retires stripes."""

    def __init__(self, admin: ClusterAdmin) -> None:
        self.stripes_seen: set[Stripe] = set()
        self._admin = admin

    def list_stripes(self) -> list[Stripe]:
        stripes = self._admin.list_stripes()
        self.stripes_seen.update(stripes)
        return stripes

    def poll_in_background(self) -> contextlib.AbstractContextManager[object]:
        def poll_stripes() -> None:
            with contextlib.suppress(LabError):  # Metadata may be under a fault.
                self.list_stripes()

        return collect_periodically(poll_stripes, _STRIPE_POLL_INTERVAL_S)
