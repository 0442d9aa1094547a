"""Searches every state of a Promela model within the bounds that it is given."""

import re
from pathlib import Path

from harness import run_program


def _search(directory, model, defines):
    words = [f"-D{name}={value}" for name, value in defines.items()]
    run_program("spin", *words, "-a", Path(__file__).with_name(model), cwd=directory)
    run_program("gcc", "-Og", "-DSAFETY", "-DNOREDUCE", "-w", "-o", "pan", "pan.c", cwd=directory)
    return run_program("./pan", "-m100000", "-w24", "-n", cwd=directory, timeout=900)


def expect_sound(directory, model, defines, least_states):
    """If it fails, `./pan -S` in the directory prints the steps."""
    report = _search(directory, model, defines)
    assert "errors: 0" in report and "not completed" not in report and "too small" not in report, report
    assert int(float(re.search(r"(\S+) states, stored", report)[1])) > least_states, report


def expect_broken(directory, model, defines):
    report = _search(directory, model, defines)
    assert "assertion violated" in report and "array index" not in report, report
