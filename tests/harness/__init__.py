"""Starts real tidemark processes for tests. tests/conftest.py offers it as the `lab` fixture."""

from .lab import BINARY, PREVIOUS_RELEASE, ROOT, Lab
from .node import Node, free_address, wait_until
from .programs import run_program
from .records import records

__all__ = [
    "BINARY",
    "PREVIOUS_RELEASE",
    "ROOT",
    "Lab",
    "Node",
    "free_address",
    "records",
    "run_program",
    "wait_until",
]
