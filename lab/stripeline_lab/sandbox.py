"""Runs a command in new network, mount and PID namespaces.

When the command or this process ends, for any reason, the kernel kills every process in the
sandbox and frees its interfaces and mounts. So labs can run side by side and leave nothing.
"""

import functools
import os
import resource
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from .linux import set_parent_death_signal

_SYSTEM_BINARY_PATH = "/usr/sbin:/sbin"  # For ip, tc and nft; not on an ordinary user's PATH.


def run_in_sandbox(python_arguments: Sequence[str]) -> int:
    """Runs Python with this package importable, and returns its exit status."""
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if os.geteuid() != 0:
        command += ["--user", "--map-root-user"]
    # The shell stays as process 1 and reaps the children of killed roles.
    command += ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, *python_arguments]
    environment = os.environ | {
        "PYTHONPATH": str(Path(__file__).parent.parent),
        "PATH": f"{os.environ.get('PATH', os.defpath)}:{_SYSTEM_BINARY_PATH}",
        "OPENBLAS_NUM_THREADS": "1",
    }
    with subprocess.Popen(
        command,
        env=environment,
        stdin=subprocess.DEVNULL,
        start_new_session=True,
        preexec_fn=functools.partial(set_parent_death_signal, signal.SIGKILL),
    ) as process:
        try:
            return process.wait()
        except BaseException:
            _kill_sandbox(process)
            raise


def _kill_sandbox(process: subprocess.Popen[bytes]) -> None:
    """Kills the sandbox's process 1. `unshare` exits once every other process has, too."""
    children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
    os.kill(int(children[0]) if children else process.pid, signal.SIGKILL)
    process.wait()
