"""Searches the model of the quorum rules. Each bug is planted within bounds that are sound without it."""

import pytest
from model.spin import expect_broken, expect_sound

OFF = [
    "RESTARTS",
    "ROLLBACKS",
    "HEALS",
    "REMOVES",
    "TAKEOVER",
    "FORCE",
    "REPLACES",
    "LEASES",
    "FOUNDING",
    "FOUNDS_AGAIN",
    "RECORD",
]
THREE = dict(SEATS=3, THIRD="CONFIRMED", TERMS=2, LENGTH=3, CHANGES=1, CLONES=1, FAULTS=1) | dict.fromkeys(
    OFF, 0
)
ONE_AWAY = dict(THREE, THIRD="AWAY", TAKEOVER=1)
NO_LIST = dict(THREE, FOUNDING=1, THIRD="REMOVED", ROLLBACKS=1, TERMS=3, LENGTH=4)
PAIR = dict(THREE, SEATS=2, TERMS=3, TAKEOVER=1)

BOUNDS = {
    "three": dict(THREE, LENGTH=4, TAKEOVER=1),
    "three, two elections": dict(THREE, TERMS=3),
    "three, restarts and a rollback": dict(THREE, RESTARTS=1, ROLLBACKS=1, CLONES=0),
    "three, one suspect after another": dict(THREE, HEALS=1, FAULTS=2, ROLLBACKS=1, CHANGES=0),
    "three, one suspect after another, with changes": dict(THREE, HEALS=1, FAULTS=2, TERMS=1, LENGTH=4),
    "three, leases": dict(THREE, LEASES=1, LENGTH=2, TERMS=3),
    "three, founding": dict(THREE, FOUNDING=1, ROLLBACKS=1, TERMS=3, LENGTH=4),
    "three, founding with no list": NO_LIST,
    "three, founding with no list, and growing": dict(NO_LIST, TERMS=2, LENGTH=6, CLONES=0),
    "three, founding with no list, twice": dict(NO_LIST, FOUNDS_AGAIN=1, RECORD=1, CLONES=0, FAULTS=2),
    "three, forced": dict(THREE, FORCE=1, TAKEOVER=1, RESTARTS=1, CLONES=0, TERMS=3),
    "one away": dict(ONE_AWAY, LENGTH=4),
    "one away, leases": dict(ONE_AWAY, LEASES=1, RESTARTS=1, LENGTH=2),
    "one away, forced": dict(ONE_AWAY, FORCE=1, RESTARTS=1, CLONES=0),
    "one away, replaced and rolled back": dict(
        ONE_AWAY, REPLACES=1, ROLLBACKS=1, CLONES=0, HEALS=1, FAULTS=2
    ),
    "one away, two elections and no fault": dict(ONE_AWAY, CLONES=0, TERMS=3, LENGTH=5),
    "one pending": dict(ONE_AWAY, THIRD="PENDING", LENGTH=4),
    "a pair that grows and shrinks": dict(ONE_AWAY, THIRD="REMOVED", REMOVES=1, LENGTH=4),
    "a pair": dict(PAIR, LENGTH=5),
    "a pair, restarts and a rollback": dict(PAIR, RESTARTS=1, ROLLBACKS=1, CLONES=0, LENGTH=4),
    "a pair, one suspect after another": dict(PAIR, HEALS=1, ROLLBACKS=1, LENGTH=4),
    "a pair, replaced": dict(PAIR, REPLACES=1, CLONES=0, LENGTH=5),
    "a pair, removals": dict(PAIR, REMOVES=1, LENGTH=4),
    "a pair, leases": dict(PAIR, LEASES=1, RESTARTS=1, TERMS=2),
    "a pair, founding": dict(PAIR, FOUNDING=1, ROLLBACKS=1, LENGTH=6),
    "a pair, forced": dict(PAIR, FORCE=1, RESTARTS=1, CLONES=0, LENGTH=5),
    "a pair with etcd": dict(PAIR, RECORD=1, CLONES=0, TERMS=4, LENGTH=5),
}

BUGS = {
    # A vote belongs to a run.
    "DISK_VOTES": "three",
    "VOTE_BY_SEAT": "three",
    "ANSWER_BY_SEAT": "three",
    # A majority of confirmed runs, or a full house.
    "AWAY_VOTES": "one away",
    "PENDING_VOTES": "one away",
    "SURVIVOR_READMITS": "one away",
    "NO_FULL_HOUSE": "three, restarts and a rollback",
    "ONLY_CONFIRMED_STAND": "three, restarts and a rollback",
    # Every change passes through pending, one at a time.
    "CONFIRM_AT_ONCE": "three",
    "AWAY_AT_ONCE": "three",
    "BACK_AT_ONCE": "one away",
    "ADD_AT_ONCE": "a pair that grows and shrinks",
    "REMOVE_AT_ONCE": "a pair that grows and shrinks",
    "TWO_CHANGES_AT_ONCE": "three",
    "CHANGE_BEFORE_OPENING": "three",
    "MOST_AWAY": "one away",
    # A seat belongs to one directory, and no group has one seat.
    "STRANGER_VOTES": "one away, replaced and rolled back",
    "PRESENT_SEAT_IS_REPLACED": "one away, replaced and rolled back",
    "GROUP_OF_ONE": "a pair, removals",
    # Old answers.
    "UNPOLLED_VOTES": "three, one suspect after another",
    "HOUSE_OF_OLD_ANSWERS": "three, one suspect after another",
    # etcd.
    "ETCD_IS_TRUSTED": "three",
    "ALONE_BEFORE_RECORD": "a pair with etcd",
    "RECORD_OF_OLD_TERM": "a pair with etcd",
    # Going on alone.
    "ALONE_AMONG_THREE": "three",
    "TWO_PRESENT_ARE_A_PAIR": "one away, two elections and no fault",
    "RESTARTED_GOES_ALONE": "a pair, restarts and a rollback",
    "PENDING_GOES_ALONE": "a pair",
    "OTHER_STAYS_CONFIRMED": "a pair",
    "ALONE_FOR_GOOD": "a pair",
    "ALONE_IS_STORED": "a pair, one suspect after another",
    # Leases.
    "ALONE_AT_ONCE": "a pair, leases",
    "NO_WAIT_AT_START": "one away, leases",
    "READS_IN_SWITCHOVER": "three, leases",
    # Founding.
    "FOUNDS_ALONE": "a pair, founding",
    "EMPTIED_FOUNDS": "a pair, founding",
    "EMPTIED_IS_DEAF": "a pair, founding",
    "FOUNDING_CONFIRMS_ALL": "three, founding",
}

LIMITS = {
    "TWO_SUSPECTS": "three, one suspect after another",
    "SOUND_WITHOUT_A_COMMIT": "three, one suspect after another, with changes",
    "BOTH_TAKE_OVER": "a pair",
    "SURVIVOR_HAD_A_CLONE": "a pair",
    "ETCD_FORGETS_THE_FOUNDING": "three, founding with no list, twice",
}


@pytest.mark.parametrize("bounds", BOUNDS)
def test_no_state_breaks_a_promise(tmp_path, bounds):
    expect_sound(tmp_path, "quorum.pml", BOUNDS[bounds], least_states=10_000)


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(tmp_path, bug):
    expect_broken(tmp_path, "quorum.pml", BOUNDS[BUGS[bug]] | {f"BUG_{bug}": 1})


@pytest.mark.parametrize("limit", LIMITS)
def test_the_rules_need_what_they_assume(tmp_path, limit):
    expect_broken(tmp_path, "quorum.pml", BOUNDS[LIMITS[limit]] | {f"LIMIT_{limit}": 1})
