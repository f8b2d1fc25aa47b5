"""Shared code of the multi-process tests."""
