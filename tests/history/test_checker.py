"""The checker passes a sound record, and fails a doctored one for each promise."""

import pytest
from history.checker import check
from history.contention import Conflict, Observed, check_serial
from history.fleet import Unexpected
from history.keyspace import Keyspace
from history.record import Commit, Era, Fault, Race, Read, Record, Refused, Resend, Setup, Span, Status
from history.survey import find_fork

JUMP = 10**15


def commit(time, version, *operations, outcome="ok", eras=(0,)):
    head = operations[0][1] // 4 * 4
    return Commit(time - 0.1, time, "p", head, list(operations), outcome, version, list(eras))


def read(time, version, values, restore_id=0, request="READ", asked=None):
    return Read(time - 0.1, time, request, version, restore_id, asked, list(values), list(values.values()))


def scan(time, version, values, restore_id=0, request="RANGE", span=Span(0, 8, 1000, False, False)):
    return read(time, version, values, restore_id, request)._replace(span=span)


def status(time, role, version, root="aa", snapshots=0):
    return Status(time, role, "serving", version, version, root, snapshots, 0, 0)


def sound_history():
    """Four commits and a lost reply, then a restore back to version 2 and two more commits."""
    final = {0: 10, 1: 11, 4: 22, 5: 21, 6: 60}
    return {
        "writer-0": {
            "first": commit(1, 1, ("PUT", 0, 10), ("PUT", 1, 11)),
            "second": commit(2, 2, ("PUT", 4, 20), ("PUT", 5, 21)),
            "conflict": commit(2.5, 0, ("IFABSENT", 1, 0), ("PUT", 0, 99), outcome="conflict"),
            "third": commit(3, 3, ("IF", 0, 10), ("PUT", 0, 30), ("DELRANGE", 1, 4)),
            "resend": Resend(3.5, 3, 3),
            "fourth": commit(4, 4, ("PUT", 0, 40)),
            "doubted": commit(11, JUMP + 1, ("PUT", 4, 22), ("PUT", 6, 60), eras=(0, JUMP)),
            "last": commit(12, JUMP + 2, ("DEL", 2, 0)),
        },
        "node-p": {
            "status": status(0.5, "primary", 2),
            "fresh": read(3.6, 3, {0: 30, 1: 0}),
            "final": scan(20, JUMP + 2, final, 7, "FINAL"),
        },
        "node-f": {
            "status": status(1.5, "follower", 2, snapshots=1),
            "early": read(2.2, 1, {0: 10, 4: 0}),
            "scan": scan(2.4, 2, {0: 10, 1: 11, 4: 20, 5: 21}),
            "page": scan(2.6, 2, {5: 21}, span=Span(0, 8, 1, True, True)),
            "later": read(4.5, 4, {0: 40, 4: 20}),
            "pinned": read(4.6, 2, {0: 10}, request="AT", asked=2),
            "doubted": read(5, 5, {4: 22, 6: 60}),
            "restored": read(11.5, JUMP, {0: 10, 4: 20}, 9),
            "snapshot": status(11.6, "follower", JUMP, snapshots=2),
            "waited": read(11.7, JUMP, {}, 9, "WAITVERSION", asked=2),
            "abandoned": Refused(11.8, "WAITVERSION", "ABANDONED", "", 3),
            "final": scan(20, JUMP + 2, final, 9, "FINAL"),
        },
        "run": {"cause": Fault(9, "p", "restore"), "jump": Era(10, "p", JUMP, 2)},
    }


def broken_promises(directory, history, stall_limit_s=30):
    record = Record(directory / "record")
    record.begin(Setup({"p": "", "f": ""}, Keyspace(1, 2, 4), 1, 0, 0, stall_limit_s, logs_read=True))
    for stream, events in history.items():
        record.append(stream, *events.values())
    return set(check(record).broken)


DOCTORED = {
    "a stale value": ("P2", "node-f", "later", read(4.5, 4, {0: 30})),
    "a value from the future": ("P2", "node-f", "early", read(2.2, 1, {4: 20})),
    "half a commit": ("P2", "node-f", "early", read(2.2, 1, {0: 10, 1: 0})),
    "a key missing from a scan": ("P2", "node-f", "scan", scan(2.4, 2, {0: 10, 4: 20, 5: 21})),
    "a key that nobody wrote": ("P2", "node-f", "scan", scan(2.4, 2, {-1: 1, 0: 10, 1: 11, 4: 20, 5: 21})),
    "a range delete left undone": ("P2", "node-f", "later", read(4.5, 4, {1: 11})),
    "half a commit of unknown outcome": ("P2", "node-f", "doubted", read(5, 5, {4: 22, 6: 0})),
    "an unknown commit with two versions": ("P2", "node-f", "later", read(4.5, 5, {4: 20})),
    "a value of the abandoned branch": ("P2", "node-f", "restored", read(11.5, JUMP, {0: 40}, 9)),
    "an unknown commit on the wrong branch": ("P2", "node-f", "restored", read(11.5, JUMP, {4: 22}, 9)),
    "two roots for one version": ("P2", "node-f", "status", status(1.5, "follower", 2, "bb", 1)),
    "a step back": ("P3", "node-f", "later", read(4.5, 1, {0: 10})),
    "a change of branch, unreported": ("P3", "node-f", "restored", read(11.5, JUMP, {0: 10})),
    "a restore without cause": ("P3", "node-f", "later", read(4.5, 4, {0: 40}, 3)),
    "a restore id that returns": ("P3", "node-f", "waited", read(11.7, JUMP, {}, 0)),
    "a lost acknowledged commit": ("P1", "node-p", "fresh", read(3.6, 2, {0: 10})),
    "one version for two commits": ("P1", "writer-0", "second", commit(2, 1, ("PUT", 4, 20), ("PUT", 5, 21))),
    "a jump without cause": ("P1", "run", "cause", Fault(9, "p", "kill")),
    "a commit applied twice": ("once", "writer-0", "resend", Resend(3.5, 3, 4)),
    "a resend applied after a jump": ("once", "writer-0", "resend", Resend(11, 3, JUMP + 3, after_jump=True)),
    "a reused ID acknowledged": ("once", "writer-0", "resend", Resend(3.5, 3, 3, altered=True)),
    "an ID forgotten without cause": ("once", "writer-0", "resend", Resend(3.5, 3, "UNKNOWN")),
    "a false conflict": (
        "conditions",
        "writer-0",
        "conflict",
        commit(2.5, 0, ("IF", 0, 10), outcome="conflict"),
    ),
    "an ignored condition": ("conditions", "writer-0", "fourth", commit(4, 4, ("IF", 0, 10), ("PUT", 0, 40))),
    "two winners of one condition": ("conditions", "writer-0", "resend", Race(3.5, 3, 4)),
    "a needless snapshot": ("P4", "node-f", "page", status(2.6, "follower", 2, snapshots=2)),
    "a pin at another version": ("pins", "node-f", "pinned", read(4.6, 4, {0: 40}, 0, "AT", 2)),
    "a pin that ends early": ("pins", "node-f", "pinned", Refused(4.6, "AT-IN-TIME", "EXPIRED", "", 2)),
    "a wait that ends early": ("wait", "node-f", "later", read(4.5, 4, {}, 0, "WAITVERSION", 5)),
    "a wait for a dropped version": ("wait", "node-f", "waited", read(11.7, JUMP, {}, 9, "WAITVERSION", 3)),
    "a false ABANDONED": ("wait", "node-f", "abandoned", Refused(11.8, "WAITVERSION", "ABANDONED", "", 2)),
    "damage from nowhere": ("damage", "node-f", "abandoned", Refused(11.8, "READ", "CORRUPT", "")),
    "a scan out of order": ("protocol", "node-f", "scan", scan(2.4, 2, {1: 11, 0: 10, 4: 20, 5: 21})),
    "a false more": ("protocol", "node-f", "page", scan(2.6, 2, {5: 21}, span=Span(5, 8, 1, False, True))),
    "a refused commit that shows": (
        "P2",
        "writer-0",
        "fourth",
        commit(4, 0, ("PUT", 0, 40), outcome="no space"),
    ),
    "a hidden lag": (
        "lag",
        "node-f",
        "pinned",
        status(9, "follower", 2, snapshots=1)._replace(state="in_step"),
    ),
    "a read before its commit": ("order", "writer-0", "resend", read(3.5, 2, {0: 10}, asked=3)),
    "a stale read after a commit": ("P2", "writer-0", "resend", read(3.5, 3, {0: 10}, asked=3)),
    "no space on an empty disk": ("protocol", "writer-0", "resend", Refused(3.5, "COMMIT", "NOSPACE", "")),
    "a fence without cause": ("P6", "node-p", "fresh", Refused(3.6, "READ", "FENCED", "")),
    "a follower left behind": ("converge", "node-f", "final", read(20, JUMP + 1, {4: 22}, 9)),
}


def test_a_sound_record_passes(tmp_path):
    assert broken_promises(tmp_path, sound_history()) == set()


@pytest.mark.parametrize("case", DOCTORED)
def test_a_doctored_record_fails(tmp_path, case):
    promise, stream, name, event = DOCTORED[case]
    history = sound_history()
    assert name in history[stream]
    history[stream][name] = event
    assert promise in broken_promises(tmp_path, history)


def test_a_commit_found_after_a_jump_holds_from_its_start(tmp_path):
    history = sound_history()
    history["writer-0"]["last"] = commit(12, 0, ("PUT", 2, 70), outcome="inherited", eras=(0, JUMP))
    for node, restore_id in ("node-p", 7), ("node-f", 9):
        history[node]["final"] = scan(
            20, JUMP + 1, {0: 10, 1: 11, 2: 70, 4: 22, 5: 21, 6: 60}, restore_id, "FINAL"
        )
    assert broken_promises(tmp_path / "kept", history) == set()
    history["node-f"]["restored"] = read(11.5, JUMP, {2: 0}, 9)
    assert broken_promises(tmp_path / "lost", history) == {"P2"}


def history_with_a_lost_id():
    """The third commit got no answer, and a read found it at version 4. Its resend then ran again."""
    operations = ("PUT", 0, 30), ("DELRANGE", 1, 4)
    final = scan(20, 5, {0: 30, 4: 20, 5: 40}, request="FINAL")
    return {
        "writer-0": {
            "first": commit(1, 1, ("PUT", 0, 10), ("PUT", 1, 11)),
            "second": commit(2, 2, ("PUT", 4, 20), ("PUT", 5, 21)),
            "fourth": commit(4, 4, ("PUT", 5, 40)),
            "found": commit(6, 4, *operations, outcome="found")._replace(sent=3),
            "again": commit(6, 5, *operations)._replace(sent=3),
        },
        "node-p": {"final": final},
        "node-f": {
            "before": read(3.2, 2, {0: 10, 1: 11}),
            "with": read(3.5, 3, {0: 30, 1: 0}),
            "later": read(4.5, 4, {0: 30, 1: 0}),
            "final": final,
        },
        "run": {"cause": Fault(5, "p", "damage-files")},
    }


@pytest.mark.parametrize(
    "stream, name, event, broken",
    [
        ("run", "cause", Fault(5, "p", "damage-files"), set()),
        ("run", "cause", Fault(5, "p", "kill"), {"once"}),
        ("node-f", "before", read(3.2, 1, {0: 30, 1: 0}), {"P2"}),
        ("node-f", "before", read(3.2, 3, {0: 10, 1: 11}), {"P2"}),
        ("node-f", "with", read(3.5, 3, {0: 30, 1: 11}), {"P2"}),
        ("node-f", "later", read(4.5, 4, {0: 10, 1: 11}), {"P2"}),
    ],
    ids=["sound", "no damage", "too early", "came and went", "half of it", "gone when it was found"],
)
def test_a_commit_whose_id_was_lost_may_run_again(tmp_path, stream, name, event, broken):
    history = history_with_a_lost_id()
    history[stream][name] = event
    assert broken_promises(tmp_path, history) == broken


def test_a_new_machine_must_be_current(tmp_path):
    history = sound_history()
    history["run"]["replace"] = Fault(7, "f", "replace")
    history["node-f"]["restored"] = read(8, 1, {0: 10})
    assert "P6" in broken_promises(tmp_path, history)


@pytest.mark.parametrize("cause, broken", [("promote", set()), ("takeover", {"P1"})])
def test_a_promotion_may_drop_commits_and_a_takeover_may_not(tmp_path, cause, broken):
    history = sound_history()
    history["run"]["cause"] = Fault(9, "p", cause)
    assert broken_promises(tmp_path, history) == broken


@pytest.mark.parametrize(
    "faults, broken",
    [
        ([(1, "p", "partition"), (2, "f", "takeover")], set()),
        ([(1, "p", "pause"), (2, "f", "takeover")], set()),
        ([(1, "p", "partition")], {"P6", "protocol"}),
        ([(1, "p", "partition"), (4, "f", "takeover")], {"P6", "protocol"}),
        ([(1, "p", "partition"), (2, "p", "takeover")], {"P6", "protocol"}),
        ([(1, "f", "partition"), (2, "p", "takeover")], {"P6"}),
        ([(1, "p", "kill"), (2, "f", "takeover")], {"P6", "protocol"}),
        ([(-9, "p", "partition"), (-8, "f", "takeover")], {"P6", "protocol"}),
    ],
)
def test_a_takeover_fences_only_the_member_that_it_has_just_passed_over(tmp_path, faults, broken):
    history = sound_history()
    history["run"] |= {fault: Fault(*fault) for fault in faults}
    history["node-p"]["fresh"] = Refused(3.6, "READ", "FENCED", "")
    history["writer-0"]["resend"] = Refused(3.5, "COMMIT", "FENCED", "")
    assert broken_promises(tmp_path, history) == broken


def test_a_fork_is_found_past_jumps_that_nobody_saw():
    jumps = {JUMP: 7, 2 * JUMP: JUMP, 3 * JUMP: 2 * JUMP}
    assert [find_fork(jumps, known) for known in ([0], [0, JUMP])] == [7, JUMP]


def test_a_pin_may_end_early_only_on_a_full_disk(tmp_path):
    history = sound_history()
    history["node-f"]["pinned"] = Refused(4.6, "AT-IN-TIME", "EXPIRED", "", 2)
    history["run"]["logged"] = Fault(4.5, "f", "pin-budget")
    assert broken_promises(tmp_path / "roomy", history) == {"pins"}
    history["run"]["full"] = Fault(4.4, "f", "full-disk")
    assert broken_promises(tmp_path / "full", history) == set()
    del history["run"]["logged"]
    assert broken_promises(tmp_path / "silent", history) == {"pins"}


def test_a_stall_is_excused_only_by_an_outage(tmp_path):
    history = sound_history()
    assert broken_promises(tmp_path / "stall", history, stall_limit_s=5) == {"P7"}
    history["run"] |= {"down": Fault(5, "p", "outage"), "up": Fault(10, "p", "healed")}
    assert broken_promises(tmp_path / "outage", history, stall_limit_s=5) == set()


@pytest.mark.parametrize(
    "commits, conflicts, views",
    [
        ([(7, [("IFABSENT", "a")])], [], []),
        ([(5, [("PUT", "b", "2")])], [], []),
        ([], [Conflict([("IF", "a", "1")], 5, 8)], []),
        ([], [], [(8, {})]),
    ],
    ids=["an ignored condition", "one version twice", "a false conflict", "an early view"],
)
def test_contended_commits_must_fit_one_order(commits, conflicts, views):
    sound = [(5, [("PUT", "a", "1")]), (9, [("IF", "a", "1"), ("DELRANGE", "a", "b")])]
    assert check_serial(Observed(sound, [Conflict([("IF", "a", "1")], 5, 9)], [(8, {"a": "1"})])) == {}
    with pytest.raises(Unexpected):
        check_serial(Observed(sound + commits, conflicts, views))
