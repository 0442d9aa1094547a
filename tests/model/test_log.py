"""Searches the model of a member's log, and shows that each planted bug is found."""

import pytest
from model.spin import expect_broken, expect_sound

BOUNDS = {
    "three members": dict(IDS=3, FIRST=7, TERMS=4, LENGTH=2, CHANGES=0, WIPE=0),
    "a lost disk": dict(IDS=3, FIRST=7, TERMS=3, LENGTH=3, CHANGES=1, WIPE=1),
    "a fourth member": dict(IDS=4, FIRST=7, TERMS=2, LENGTH=3, CHANGES=1, WIPE=0),
    "four members": dict(IDS=4, FIRST=15, TERMS=2, LENGTH=2, CHANGES=1, WIPE=0),
    "a snapshot": dict(IDS=3, FIRST=7, TERMS=3, LENGTH=3, SNAPSHOT=1),
    "doubts": dict(IDS=3, FIRST=7, TERMS=3, LENGTH=3, DOUBT=1),
    "a fence": dict(IDS=3, FIRST=7, TERMS=3, LENGTH=2, FENCE=1),
}
OFF = dict.fromkeys(["CHANGES", "WIPE", "SNAPSHOT", "DOUBT", "FENCE"], 0)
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
    "FENCED_GOES_ON": "a fence",
    "UNSYNCED_FENCE": "a fence",
}


@pytest.mark.parametrize("bounds", BOUNDS)
def test_no_state_breaks_a_promise(tmp_path, bounds):
    expect_sound(tmp_path, "log.pml", OFF | BOUNDS[bounds], least_states=100_000)


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(tmp_path, bug):
    expect_broken(tmp_path, "log.pml", OFF | (BOUNDS | WIDE)[BUGS[bug]] | {f"BUG_{bug}": 1})
