"""Fixtures of the lab's tests."""

import pytest

from stripeline_lab.sandbox import run_in_sandbox


@pytest.fixture(scope="session")
def require_namespaces() -> None:
    if run_in_sandbox(["-c", ""]) != 0:
        pytest.skip("this user cannot create namespaces, as in an unprivileged container")
