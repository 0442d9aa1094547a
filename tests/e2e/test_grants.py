"""A revoked token and a withdrawn range stay so, by every route."""

import json
import os
import shutil

import pytest
import redis

from harness import free_address, records, wait_until


def define(primary, *prefixes, name="aurora"):
    primary.call("SLICE", "SET", name, *(word for prefix in prefixes for word in ("PREFIX", prefix)))


def board(lab, primary, name="ship", of=("SLICE", "aurora"), **more):
    token = lab.directory / f"{name}.token"
    token.write_bytes(primary.call("TOKEN", "ISSUE", name, *of))
    return lab.follower(primary, name=name, token_file=token, **more)


def starts(node):
    return [each["start"] for each in node.status()["slice"]["ranges"]]


def restore_unconfirmed(lab, primary, *options):
    lab.run_on(primary, "restore", "--patience", "100ms", *options)
    primary.confirms_at_start = False
    primary.start().wait_state("serving")
    assert primary.status()["tokens_held"]


def move_to_a_new_machine(lab, primary, backup):
    primary.stop()
    key = primary.key_file.read_bytes()
    for folder in primary.directory, primary.state_dir:
        shutil.rmtree(folder)
    primary.directory.mkdir()
    primary.key_file.write_bytes(key)
    restore_unconfirmed(lab, primary, "--from", backup, "--force")


def spoil_both_copies(node, pattern):
    copies = [*node.directory.glob(pattern), *node.state_dir.glob(f"*.{pattern}")]
    assert len(copies) == 2
    for copy in copies:
        copy.write_bytes(copy.read_bytes()[:-1])


def revoked_on(primary):
    return [row["name"] for row in json.loads(primary.call("TOKEN", "LIST")) if row["state"] == "revoked"]


@pytest.fixture
def hq(lab):
    node = lab.primary()
    node.put({"a/1": "1", "b/1": "1"})
    return node


@pytest.mark.parametrize("pattern", ["revocations", "slices/*"])
def test_damage_holds_the_tokens_across_restarts_until_they_are_confirmed(lab, hq, pattern):
    define(hq, "a/")
    for name in "first", "last":
        hq.call("TOKEN", "REVOKE", name)
    hq.stop()
    spoil_both_copies(hq, pattern)
    hq.start().call("TOKEN", "REVOKE", "another")
    hq.kill()
    follower = lab.follower(hq.start())
    wait_until(lambda: "token confirm" in follower.status()["state_reason"])
    assert {"another", "first"} <= set(revoked_on(hq))
    hq.call("TOKEN", "CONFIRM")
    hq.kill()
    follower.wait_version(hq.start().put({"a/2": "2"}))


def test_a_relay_with_a_damaged_list_feeds_nobody_until_it_has_its_sources(lab, hq):
    relay = lab.follower(hq, relay=True)
    thief = board(lab, hq, "thief", of=(), source=relay.fleet_address, start=False)
    hq.call("TOKEN", "REVOKE", "thief")
    relay.wait_version(hq.put({"a/2": "2"}))
    relay.stop()
    hq.stop()
    spoil_both_copies(relay, "revocations")
    relay.start()
    thief.start()
    wait_until(lambda: "feeds nobody" in thief.status()["state_reason"])
    hq.start()
    wait_until(lambda: not relay.status()["tokens_held"] and "been revoked" in thief.status()["state_reason"])
    assert thief.status()["version"] == 0


def test_the_same_copy_is_held_each_time_that_it_is_restored(lab, hq):
    for _ in range(2):
        hq.stop()
        restore_unconfirmed(lab, hq)
        hq.call("TOKEN", "CONFIRM")
        assert not hq.status()["tokens_held"]


@pytest.mark.parametrize("damaged", [False, True])
def test_a_relay_seeded_from_a_held_primary_is_held_too(lab, hq, damaged):
    hq.call("TOKEN", "REVOKE", "stolen")
    hq.stop()
    if damaged:
        spoil_both_copies(hq, "revocations")
        hq.start().wait_state("serving")
    else:
        restore_unconfirmed(lab, hq, "--force")
    lab.run("backup", hq.address, "seed")
    relay = lab.follower(hq, relay=True, start=False)
    lab.run_on(relay, "restore", "--from", "seed")
    below = lab.follower(hq, source=relay.start().fleet_address)
    wait_until(lambda: "feeds nobody" in below.status()["state_reason"])
    hq.call("TOKEN", "CONFIRM")
    below.wait_version(hq.put({"a/2": "2"}))


def test_a_forgotten_slice_gets_the_ranges_that_its_name_was_given_last(lab, hq):
    lab.run("backup", hq.address, "backup")
    define(hq, "a/")
    ship = board(lab, hq)
    ship.wait_state("in_step")
    ship.stop()
    move_to_a_new_machine(lab, hq, "backup")
    define(hq, "b/")
    hq.call("TOKEN", "CONFIRM")
    ship.start().wait_version(hq.put({"a/2": "2"}))
    assert starts(ship) == ["b/"]
    define(hq, "c/")
    wait_until(lambda: starts(ship) == ["c/"])


def test_removing_a_forgotten_slice_holds_though_its_name_is_used_again(lab, hq):
    lab.run("backup", hq.address, "backup")
    define(hq, "a/")
    sold = board(lab, hq)
    sold.wait_version(last := hq.version())
    sold.stop()
    move_to_a_new_machine(lab, hq, "backup")
    hq.call("SLICE", "REMOVE", "aurora")
    define(hq, "b/")
    hq.call("TOKEN", "CONFIRM")
    sold.start()
    wait_until(lambda: "removed" in sold.status()["state_reason"])
    board(lab, hq, "successor").wait_version(hq.put({"b/2": "2"}))
    assert sold.status()["version"] == last


def test_a_ticket_brings_its_revocations(lab, hq):
    lab.run("backup", hq.address, "backup")
    ship = board(lab, hq, of=())
    hq.call("TOKEN", "REVOKE", "stolen")
    ship.wait_version(hq.put({"a/2": "2"}))
    ticket = ship.call("TICKET")
    ship.stop()
    move_to_a_new_machine(lab, hq, "backup")
    with pytest.raises(redis.ResponseError, match="token confirm"):
        hq.call("DELTA", "MAKE", ticket)
    assert revoked_on(hq) == ["stolen"]


@pytest.mark.parametrize("change", ["TOKEN REVOKE ship", "SLICE SET aurora PREFIX b/"])
def test_a_file_stops_when_its_receiver_loses_the_right_to_it(lab, hq, change):
    hq.put({b"a/" + key: value for key, value in records(1000).items()})
    define(hq, "a/")
    hq.call("DELTA", "MAKE", board(lab, hq, source=free_address()).call("TICKET"))
    hq.client().execute_command(*change.split())
    with pytest.raises(redis.ResponseError, match="while the file was being made"):
        hq.call("NEXT")


def test_a_second_computers_definition_reaches_the_primary_through_the_first(lab, hq):
    define(hq, "a/", "b/")
    lab.run("backup", hq.address, "backup")
    first, second = board(lab, hq, "first", relay=True, start=False), board(lab, hq, "second")
    define(hq, "a/")
    wait_until(lambda: starts(second) == ["a/"])
    second.stop()
    move_to_a_new_machine(lab, hq, "backup")
    hq.call("TOKEN", "CONFIRM")
    first.start().wait_version(hq.version())
    second.options += ["--source", first.fleet_address]
    second.start().wait_version(hq.put({"a/2": "2", "b/2": "2"}))
    assert starts(first) == starts(second) == ["a/"]


@pytest.mark.parametrize("how", ["revoked", "name used again"])
def test_a_copy_of_a_ticket_for_the_same_keys_needs_its_bearer_named(lab, hq, how):
    def make(*options, expect):
        return lab.run("delta", "make", hq.address, "ticket", "delta", *options, expect=expect).stderr

    define(hq, "a/")
    hq.call("TOKEN", "ISSUE", "thief", "SLICE", "aurora")
    if how == "revoked":
        hq.call("TOKEN", "REVOKE", "thief")
    else:
        hq.call("SLICE", "REMOVE", "aurora")
        define(hq, "a/", "b/")
    ship = board(lab, hq, source=free_address())
    lab.run("delta", "ticket", ship.address, "ticket")
    assert "--for" in make("--slice", "aurora", expect=2)
    assert "not signed with" in make("--slice", "aurora", "--for", "thief", expect=2)
    assert "not signed with" in make("--trust", "--for", "thief", expect=2)
    assert not (lab.directory / "delta").exists()
    make("--slice", "aurora", "--for", "ship", expect=0)
    lab.run("delta", "apply", ship.address, "delta")


def test_a_relay_that_missed_a_revocation_passes_on_no_commit_made_after_it(lab, hq):
    relay = lab.follower(hq, name="relay", relay=True)
    thief = board(lab, hq, "thief", of=(), source=relay.fleet_address)
    thief.wait_version(hq.version())
    relay.stop()
    hq.call("TOKEN", "REVOKE", "thief")
    later = hq.put({"a/2": "made after the revocation"})
    relay.start().wait_version(later)
    wait_until(lambda: "revoked" in thief.status()["state_reason"])
    assert thief.version() < later


def test_compact_leaves_a_ship_nothing_of_a_withdrawn_range(lab, hq):
    def found():
        files = [path for folder in (ship.directory, ship.state_dir) for path in folder.rglob("*")]
        stored = b"".join(path.read_bytes() for path in files if path.is_file())
        return sum(secret in stored for secret in secrets)

    secrets = [os.urandom(200) for _ in range(50)]
    define(hq, "a/", "b/")
    version = hq.put({f"b/{number}": secret for number, secret in enumerate(secrets)})
    ship = board(lab, hq)
    ship.wait_version(version)
    ship.stop()
    assert found() > 0
    define(hq, "a/")
    ship.start()
    wait_until(lambda: starts(ship) == ["a/"])
    ship.stop()
    lab.run_on(ship, "compact")
    assert found() == 0


def test_a_token_for_a_slice_that_was_lost_says_what_to_do(lab, hq):
    lab.run("backup", hq.address, "backup")
    define(hq, "a/")
    ship = board(lab, hq, start=False)
    move_to_a_new_machine(lab, hq, "backup")
    define(hq, "a/")
    hq.call("TOKEN", "CONFIRM")
    ship.start()
    wait_until(lambda: "ask for a new token" in ship.status()["state_reason"])
    board(lab, hq, "again").wait_version(hq.put({"a/2": "2"}))
