"""System calls and commands that Python's standard library does not wrap."""

import contextlib
import ctypes
import fcntl
import os
import socket
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

from .errors import LabError

_LIBC = ctypes.CDLL(None, use_errno=True)
_CLONE_NEWNET = 0x40000000
_MS_REMOUNT = 32
_PR_SET_PDEATHSIG = 1
_SIOCGIFADDR = 0x8915
_MEASUREMENT_NICENESS = -10


def call_libc(name: str, *arguments: object) -> int:
    result = int(getattr(_LIBC, name)(*arguments))
    if result < 0:
        raise LabError(f"{name}{arguments}: {os.strerror(ctypes.get_errno())}")
    return result


def run_command(arguments: list[str], input_lines: Iterable[str] = ()) -> str:
    """Returns the command's output. Raises LabError with its error output if it fails."""
    result = subprocess.run(
        arguments,
        input="".join(f"{line}\n" for line in input_lines),
        capture_output=True,
        text=True,
        check=False,
    )
    if result.returncode != 0:
        raise LabError(
            f"{' '.join(arguments)}: exit_status={result.returncode} "
            f"{' '.join(result.stderr.split())[-600:]}"
        )
    return result.stdout


def mount_tmpfs(directory: Path, size_bytes: int, remount: bool = False) -> None:
    call_libc(
        "mount",
        b"tmpfs",
        bytes(directory),
        b"tmpfs",
        ctypes.c_ulong(_MS_REMOUNT if remount else 0),
        f"size={size_bytes}".encode(),
    )


def find_interface(address: str) -> int:
    """Returns the index of the interface whose first IPv4 address is `address`."""
    with socket.socket() as control_socket:
        for index, name in socket.if_nameindex():
            with contextlib.suppress(OSError):  # The interface has no address.
                reply = fcntl.ioctl(control_socket, _SIOCGIFADDR, name.encode().ljust(40, b"\0"))
                if socket.inet_ntoa(reply[20:24]) == address:
                    return index
    raise LabError(f"no interface of this machine has {address=}")


def set_parent_death_signal(signal_number: int) -> None:
    call_libc("prctl", _PR_SET_PDEATHSIG, ctypes.c_ulong(signal_number))


def raise_priority() -> None:
    """Lets a measuring process run ahead of the cluster. Only real root is allowed to."""
    with contextlib.suppress(PermissionError):
        os.nice(_MEASUREMENT_NICENESS)


def _open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def _restore_namespace() -> Iterator[None]:
    descriptor = _open_current_namespace()
    try:
        yield
    finally:
        call_libc("setns", descriptor, _CLONE_NEWNET)
        os.close(descriptor)


class NetworkNamespace:
    """A new, unnamed network namespace. It ends with this process and those started in it."""

    def __init__(self) -> None:
        with _restore_namespace():
            call_libc("unshare", _CLONE_NEWNET)
            self._descriptor = _open_current_namespace()
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"

    @contextlib.contextmanager
    def enter(self) -> Iterator[None]:
        """Moves the calling thread, and the processes that it starts, into the namespace."""
        with _restore_namespace():
            call_libc("setns", self._descriptor, _CLONE_NEWNET)
            yield
