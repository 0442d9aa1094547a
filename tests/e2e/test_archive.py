import datetime
import itertools
import json
import os
import random
import shutil
import signal
import time

import pytest
from harness import wait_until
from harness.archiver import version_of
from harness.node import free_address
from harness.procedures import follow, procedures_in

COPIES = itertools.count()


def restored(lab, primary, archive, *at):
    """The version and the contents of a follower that has no link."""
    copy = lab.follower(primary, name=f"copy{next(COPIES)}", source=free_address(), start=False)
    lab.run_on(copy, "restore", "--from", archive, *(("--at", *at) if at else ()))
    lab.run_on(copy, "verify")
    copy.start().wait_version(1)
    found = copy.version(), copy.contents()
    copy.stop()
    return found


def churn(primary, archiver, rounds, seed=1):
    """Returns the contents at each of that many points."""
    draw = random.Random(seed)
    states = {}
    for _ in range(rounds):
        start = draw.randrange(3000)
        primary.call("COMMIT", "DELRANGE", f"k{start:04}", f"k{start + 40:04}")
        pairs = {
            f"k{draw.randrange(3000):04}": draw.randbytes(draw.choice([5, 90, 90, 9000])) for _ in range(60)
        }
        version = archiver.reach(primary.put(pairs))
        states[version] = primary.contents()
    return states


def spoil(file, place):
    content = bytearray(file.read_bytes())
    content[place] ^= 0x40
    file.write_bytes(content)


def now():
    return datetime.datetime.now().astimezone().isoformat()


@pytest.fixture
def primary(lab):
    node = lab.primary()
    node.put({f"k{i:04}": os.urandom(50) for i in range(3000)})
    return node


def test_every_point_is_exactly_its_version(lab, primary):
    archiver = lab.archiver(primary)
    states = churn(primary, archiver, 10)
    then, version_then = now(), primary.version()
    before = {file: file.read_bytes() for file in archiver.files()}
    archiver.kill()
    (archiver.directory / "0000000000007-v9.delta.partial").write_text("left by a crash")
    states |= churn(primary, archiver.start(), 14, seed=2)

    assert all(file.read_bytes() == content for file, content in before.items())
    assert not (archiver.directory / "0000000000007-v9.delta.partial").exists()
    listed = lab.run("verify", archiver.directory).stdout
    for version, contents in states.items():
        assert f"version {version} of " in listed
        assert restored(lab, primary, archiver.directory, version) == (version, contents)
    assert restored(lab, primary, archiver.directory, then)[0] == version_then
    assert restored(lab, primary, archiver.directory)[0] == primary.version()
    lab.run("verify", archiver.files()[0])


def test_points_go_on_beside_a_large_file_and_outlast_kills(lab, primary):
    for part in range(4):
        primary.put({f"bulk/{part}/{i}": os.urandom(1000) for i in range(2000)})
    archiver = lab.archiver(primary, "--every", "20ms")
    archiver.reach(primary.version())
    rounds = itertools.count()

    def has_third_base():
        turn = next(rounds)
        primary.put({f"bulk/{turn % 4}/{i}": os.urandom(1000) for i in range(turn % 7, 2000, 7)})
        if turn % 25 == 24:
            archiver.kill()
            archiver.start()
        return [file.suffix for file in archiver.files()].count(".backup") >= 3

    wait_until(has_third_base)
    archiver.reach(primary.version())
    archiver.stop()
    lab.run("verify", archiver.directory)
    for file in archiver.files()[-12:]:
        lab.run(
            "restore", "copy", "--state-dir", "state", "--from", archiver.directory, "--at", version_of(file)
        )
        assert f"version {version_of(file)}," in lab.run("verify", "copy", "--state-dir", "state").stdout
    assert restored(lab, primary, archiver.directory) == (primary.version(), primary.contents())


def test_an_idle_database_adds_no_files_and_is_not_old(lab, primary):
    archiver = lab.archiver(primary)
    archiver.reach(primary.version())
    time.sleep(1)
    wait_until(lambda: archiver.metric("age_seconds") < 0.9)
    assert len(archiver.files()) == 1
    primary.stop()
    wait_until(lambda: archiver.metric("age_seconds") > 1)
    archiver.reach(primary.start().put({"after": "the outage"}))
    assert [file.suffix for file in archiver.files()].count(".backup") == 1


def test_a_follower_that_is_cut_off_makes_it_old(lab, primary):
    archiver = lab.archiver(lab.follower(primary))
    archiver.reach(primary.put({"a": "1"}))
    primary.stop()
    wait_until(lambda: archiver.metric("age_seconds") > 2)


@pytest.mark.parametrize("harm", ["missing", "head", "middle", "end", "cut"])
def test_a_bad_file_costs_only_the_points_that_need_it(lab, primary, harm):
    archiver = lab.archiver(primary)
    states = churn(primary, archiver, 3)
    first, second, third = states
    bad = next(file for file in archiver.files() if version_of(file) == second)
    archiver.stop()
    if harm == "missing":
        bad.unlink()
    elif harm == "cut":
        os.truncate(bad, bad.stat().st_size // 2)
    else:
        spoil(bad, {"head": 40, "middle": bad.stat().st_size // 2, "end": -20}[harm])

    listed = lab.run("verify", archiver.directory, expect=3).stdout
    assert bad.name in listed
    follower = lab.follower(primary)
    follower.wait_version(third)
    follower.stop()
    assert (
        bad.name
        in lab.run_on(follower, "restore", "--from", archiver.directory, "--at", second, expect=3).stderr
    )
    assert f"version {third}," in lab.run_on(follower, "verify").stdout
    assert restored(lab, primary, archiver.directory, first) == (first, states[first])

    archiver.start().wait_log(bad.name)
    archiver.reach(primary.put({"a": "1"}))
    version = archiver.reach(primary.put({"a": "2"}))
    assert restored(lab, primary, archiver.directory) == (version, primary.contents())
    assert archiver.metric("damaged_files") == 1


def test_old_points_go(lab, primary):
    archiver = lab.archiver(primary, "--keep", "300ms")
    archiver.reach(primary.version())
    first = archiver.files()[0]
    seeds = itertools.count()
    wait_until(
        lambda: churn(primary, archiver, 1, next(seeds))
        and lab.run("verify", archiver.directory)
        and not first.exists()
    )
    assert restored(lab, primary, archiver.directory) == (primary.version(), primary.contents())


def test_a_full_disk(lab, primary):
    archiver = lab.archiver(primary)
    archiver.reach(primary.version())
    archiver.limit_files_to(50_000)
    version = primary.put({"large": os.urandom(200_000)})
    archiver.wait_log("no new point")
    lab.run("verify", archiver.directory)
    archiver.limit_files_to(None)
    archiver.reach(version)
    assert restored(lab, primary, archiver.directory) == (version, primary.contents())


def test_refusals(lab, primary):
    archiver = lab.archiver(primary)
    archiver.reach(primary.version())
    archive = archiver.directory

    def refusal(*words):
        return lab.run(*words, expect=2).stderr

    assert "another 'tidemark archive'" in refusal("archive", primary.address, archive)
    archiver.stop()
    other = lab.primary(name="other")
    assert "another database" in refusal("archive", other.address, archive)
    assert "of database" in refusal("diff", other.address, archive)
    assert "a node's data" in refusal("archive", primary.address, other.directory)
    assert "--every" in refusal("archive", primary.address, archive, "--every", "0")
    assert "--start" in refusal("diff", primary.address, archive, "--at", "2", "--until", "2")
    restore = ("restore", "new", "--state-dir", "state", "--from")
    assert "go back that far" in refusal(*restore, archive, "--at", "1d")
    assert "not a version" in refusal(*restore, archive, "--at", "")
    assert "--at is for an archive" in refusal(*restore, archiver.files()[0], "--at", "2")
    assert len(archiver.files()) == 1 and not (lab.directory / "new").exists()


def test_going_back_keeps_the_abandoned_history_and_later_revocations(lab, primary):
    lab.run("token", "issue", "stolen", "--address", primary.address, "-o", "stolen.token")
    archiver = lab.archiver(primary)
    states = churn(primary, archiver, 2)
    good, bad = states
    count = len(archiver.files())
    lab.run("token", "revoke", "stolen", "--address", primary.address)
    wait_until(lambda: len(archiver.files()) > count)
    archiver.reach(primary.put({"later": "1"}))
    assert sum(b"stolen" in file.read_bytes() for file in archiver.files()) == 1

    primary.stop()
    shutil.rmtree(primary.state_dir)
    lost = primary.directory.rename(lab.directory / "lost")
    primary.directory.mkdir()
    for kept in primary.key_file, primary.token_file:
        shutil.copy(lost / kept.name, kept)
    lab.run_on(
        primary, "restore", "--from", archiver.directory, "--at", good, "--force", "--patience", "100ms"
    )
    assert primary.start().contents() == states[good]
    lab.run("token", "confirm", "--address", primary.address)
    thief = lab.follower(primary, token_file=lab.directory / "stolen.token")
    wait_until(lambda: "revoked" in thief.log())

    version = archiver.reach(primary.put({"new": "history"}))
    assert [file.suffix for file in archiver.files()].count(".backup") == 1
    assert "abandoned" in lab.run("verify", archiver.directory).stdout
    assert restored(lab, primary, archiver.directory, bad) == (bad, states[bad])
    assert restored(lab, primary, archiver.directory) == (version, primary.contents())
    lab.run(
        "diff", primary.address, archiver.directory, "--at", good, "--until", bad, "--start", "k", expect=6
    )


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_it_follows_a_takeover(lab, fault):
    group = lab.group()
    first = group.primary()
    archiver = lab.archiver(first, "--timeout", "1s")
    archiver.reach(first.put({"a": "1"}))
    first.process.send_signal(fault)
    others = [node for node in lab.nodes if node not in (first, archiver)]
    second = wait_until(
        lambda: next((n for n in others if (n.info()["role"], n.info()["ready"]) == ("primary", "1")), None)
    )
    version = archiver.reach(second.put({"b": "2"}))
    first.kill()
    assert restored(lab, first, archiver.directory) == (version, {b"a": b"1", b"b": b"2"})


def test_copying_it_off_site(lab, primary):
    archiver = lab.archiver(primary)
    copy = lab.directory / "far"
    steps = procedures_in("docs/archive.md")["Copy it off site"]
    states = churn(primary, archiver, 4)
    assert "is sound" in follow(lab, steps, {"archiver": primary}, ARCHIVE=archiver.directory, COPY=copy)
    assert restored(lab, primary, copy) == (max(states), states[max(states)])

    # As a copier leaves it that is stopped midway, with files under way side by side.
    copied = max(states)
    states |= churn(primary, archiver, 4, seed=2)
    _, half, *rest = (file for file in archiver.files() if not (copy / file.name).exists())
    (copy / half.name).write_bytes(half.read_bytes()[:200])
    (copy / f".{rest[0].name}.Xa91bc").write_bytes(b"TM")
    shutil.copy(rest[-1], copy)
    assert half.name in lab.run("verify", copy, expect=3).stdout
    assert restored(lab, primary, copy, copied) == (copied, states[copied])
    follow(lab, steps, {"archiver": primary}, ARCHIVE=archiver.directory, COPY=copy)
    assert restored(lab, primary, copy) == (max(states), states[max(states)])


def test_a_window_is_undone_and_later_writes_stay(lab, primary):
    primary.put(
        {f"t/{i:05}": f"{i}" for i in range(30_000)} | {"t/large": os.urandom(300_000), b"t/\xff": ""}
    )
    archiver = lab.archiver(primary)
    good = archiver.reach(primary.version())
    wanted = {key: value for key, value in primary.contents().items() if key.startswith(b"t/")}
    primary.call("COMMIT", "DELRANGE", "t/00100", "t/29000")
    churn(primary, archiver, 12)  # so that the two points are on different branches of the ladder
    bad_keys = [b"t/new", b"t/large", b"t/\xff", b"t/00001", b"t/00002", b"t/00003", b"t/00004", b"t/00005"]
    bad = archiver.reach(primary.put(dict.fromkeys(bad_keys, b"\xfebad")))

    later = {b"t/%05d" % i: b"later" for i in range(200, 24_000, 2)} | {b"t/00001": b"\xfebad"}
    primary.put(later)
    primary.call("COMMIT", "DEL", "t/00002")
    words = ("--at", good, "--until", bad, "--start", "t/", "--end", "t0", "-o", "undo.jsonl")
    said = lab.run("diff", primary.address, archiver.directory, *words).stderr
    assert "undoes every write" in said and f"{len(later) + 1} written since" in said
    meanwhile = {b"t/00003": b"meanwhile", b"t/00101": b"meanwhile", b"t/00005": b"\xfebad"}
    primary.put(meanwhile | {b"t/00103": b"passing"})
    primary.call("COMMIT", "DEL", "t/00004", "DEL", "t/00103")
    wanted |= {key: value for key, value in primary.contents().items() if key < b"t/"} | later | meanwhile
    del wanted[b"t/00002"], wanted[b"t/00004"], wanted[b"t/00103"]

    for _ in range(2):
        said = lab.run("import", primary.address, "undo.jsonl", "--state-dir", "state").stderr
        assert "skipped 5 that" in said and all(f"Skipped t/{n:05}" in said for n in (3, 4, 5, 101, 103))
        assert primary.contents() == wanted


def test_a_range_delete_is_undone_after_a_restart_but_for_a_key_in_doubt(lab, primary):
    archiver = lab.archiver(primary)
    good = archiver.reach(primary.put({f"u/{number:05}": "good" for number in range(10_000)}))
    wanted = primary.contents() | {b"u/09000+": b"new", b"u0": b"neighbour"}
    bad = archiver.reach(primary.call("COMMIT", "DELRANGE", "u/", "u0"))
    primary.put({"u/05000": "passing", "u/09000+": "new", "u0": "neighbour", "v": "passing"})
    primary.call("COMMIT", "DEL", "u/05000", "DEL", "v")
    del wanted[b"u/05000"]
    primary.stop()
    primary.start()
    words = ("--at", good, "--until", bad, "--start", "u/", "--end", "u0", "-o", "undo.jsonl")
    lab.run("diff", primary.address, archiver.directory, *words)
    said = lab.run("import", primary.address, "undo.jsonl", "--state-dir", "state", expect=6).stderr
    assert "Left out u/05000" in said and "of 1 records could not be decided" in said
    assert primary.contents() == wanted


def test_diff_without_a_window_goes_back_to_the_point(lab, primary):
    archiver = lab.archiver(primary)
    states = churn(primary, archiver, 3)
    lab.run("diff", primary.address, archiver.directory, "--at", min(states), "-o", "undo.jsonl")
    lab.run("import", primary.address, "undo.jsonl", "--state-dir", "state")
    assert primary.contents() == states[min(states)]


def test_a_window_that_ends_in_a_quiet_time_leaves_the_next_write(lab, primary):
    archiver = lab.archiver(primary)
    good = archiver.reach(primary.version())
    bad = archiver.reach(primary.put({"t/bad": "1"}))
    until, began = now(), time.monotonic()
    wait_until(lambda: time.monotonic() - began - 0.01 > archiver.metric("age_seconds"))
    archiver.reach(primary.put({"t/good": "1"}))
    lines = lab.run(
        "diff", primary.address, archiver.directory, "--at", good, "--until", until, "--start", "t"
    ).stdout
    assert json.loads(lines) == {"key": "t/bad", "deleted": True, "if_value": "1", "if_unwritten_since": bad}


def test_guarded_and_plain_records_apply_in_order_and_resume(lab):
    primary = lab.primary()
    lines = [
        {"key": "z", "value": "1"},
        {"key": "a", "value": "1"},
        {"key": "a", "value": "2", "if_value": "1"},
        {"key": "z", "deleted": True, "if_absent": True},
        {"key": "b", "value": "1"},
        {"key": "b", "value": "2", "if_value": "1"},
    ]
    file = lab.directory / "mixed.jsonl"
    text = "".join(json.dumps(line) + "\n" for line in lines)
    file.write_text(text + '{"key":"c","value":"1","if_value":null}')
    words = ("import", primary.address, file, "--state-dir", "state")
    assert "line 7" in lab.run(*words, expect=2).stderr
    assert primary.contents() == {b"a": b"2", b"b": b"2", b"z": b"1"}
    primary.put({"b": "1"})
    file.write_text(text + '{"key":"c","value":"1","if_absent":true}')
    lab.run(*words, "--resume")
    assert primary.contents() == {b"a": b"2", b"b": b"1", b"c": b"1", b"z": b"1"}
