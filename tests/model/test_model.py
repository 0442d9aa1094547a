"""Searches every state of the group's model within small bounds, and shows that each planted bug is found."""

import re
from pathlib import Path

import pytest
from harness import run_program

MODEL = Path(__file__).with_name("group.pml")

BOUNDS = {
    "three members": dict(IDS=3, FIRST=7, TERMS=4, LENGTH=2, CHANGES=0, WIPE=0),
    "a lost disk": dict(IDS=3, FIRST=7, TERMS=3, LENGTH=3, CHANGES=1, WIPE=1),
    "a fourth member": dict(IDS=4, FIRST=7, TERMS=2, LENGTH=3, CHANGES=1, WIPE=0),
    "four members": dict(IDS=4, FIRST=15, TERMS=2, LENGTH=2, CHANGES=1, WIPE=0),
    "a snapshot": dict(IDS=3, FIRST=7, TERMS=3, LENGTH=3, SNAPSHOT=1),
    "doubts": dict(IDS=3, FIRST=7, TERMS=3, LENGTH=3, DOUBT=1),
    "a clone": dict(IDS=4, FIRST=7, TERMS=3, LENGTH=2, TWIN=1),
    "a fence": dict(IDS=3, FIRST=7, TERMS=3, LENGTH=2, FENCE=1),
}
OFF = dict.fromkeys(["CHANGES", "WIPE", "SNAPSHOT", "DOUBT", "TWIN", "FENCE"], 0)
# Too large to search to the end in every run.
WIDE = {"four members, three terms": dict(IDS=4, FIRST=15, TERMS=3, LENGTH=2, CHANGES=1, WIPE=0)}

BUGS = {
    "UNSYNCED_TERM": "three members",
    "EARLIER_TERM": "three members",
    "SHORT_LOG": "three members",
    "TWO_VOTES": "three members",
    "WITHOUT_THE_PRIMARY": "three members",
    "REMOVED_COUNTS_ITSELF": "four members",
    "SAME_ID": "a lost disk",
    "UNSYNCED_MARK": "a lost disk",
    "CANDIDATE_GOES_ON": "a fourth member",
    "EARLY_CHANGE": "four members, three terms",
    "NO_RECORD": "a snapshot",
    "VOTER_IGNORES_RECORD": "a snapshot",
    "OLD_TERM_STAYS": "a snapshot",
    "DOUBT_DELETES": "doubts",
    "TWIN_RETURNS": "a clone",
    "FENCED_GOES_ON": "a fence",
    "UNSYNCED_FENCE": "a fence",
}


def search(directory, bounds, *bugs):
    defines = [f"-D{name}={value}" for name, value in (OFF | (BOUNDS | WIDE)[bounds]).items()] + [
        f"-DBUG_{bug}" for bug in bugs
    ]
    run_program("spin", *defines, "-a", MODEL, cwd=directory)
    run_program("gcc", "-O1", "-DSAFETY", "-DNOREDUCE", "-w", "-o", "pan", "pan.c", cwd=directory)
    return run_program("./pan", "-m100000", "-w24", "-n", cwd=directory, timeout=900)


@pytest.mark.parametrize("bounds", BOUNDS)
def test_no_state_breaks_a_promise(tmp_path, bounds):
    report = search(tmp_path, bounds)
    assert "errors: 0" in report and "not completed" not in report and "too small" not in report, report
    assert int(float(re.search(r"(\S+) states, stored", report)[1])) > 100_000, report


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(tmp_path, bug):
    report = search(tmp_path, BUGS[bug], bug)
    assert "assertion violated" in report and "array index" not in report, report
