"""Runs Stripeline on shaped links and checks its promises from the outside."""
