"""A revoked token and a withdrawn range stay so, by every route."""

import json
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
