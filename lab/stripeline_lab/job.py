"""Runs the archival job as an operator would, with any mid-run changes of the share."""

import contextlib
import json
import logging
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from .admin import ClusterAdmin, Stripe
from .checks.cap import ShareChange
from .errors import LabError
from .linux import run_command
from .report import Job

_LOGGER = logging.getLogger(__name__)
_POLL_INTERVAL_S = 0.02
_STRIPE_POLL_INTERVAL_S = 3.0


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
        return Job(self.start_time, end_time, failure, status, changes)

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

    @contextlib.contextmanager
    def poll_in_background(self) -> Iterator[None]:
        is_stopped = threading.Event()

        def poll_stripes() -> None:
            while not is_stopped.wait(_STRIPE_POLL_INTERVAL_S):
                with contextlib.suppress(LabError):  # Metadata may be under a fault.
                    self.list_stripes()

        thread = threading.Thread(target=poll_stripes, daemon=True)
        thread.start()
        yield
        is_stopped.set()
        thread.join()
