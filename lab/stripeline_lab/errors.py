"""The lab's error type."""


class LabError(Exception):
    """A failure whose message is printed as the one-line cause."""
