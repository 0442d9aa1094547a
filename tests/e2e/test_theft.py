"""What a thief has done with a stolen key, and how `key rotate --abandon` undoes it."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness import free_address, records, wait_until
from harness.rotation import issue, keep_up, rotate, snapshots, thief_with_the_key
from harness.wire import Wire


@pytest.fixture
def primary(lab):
    node = lab.primary()
    node.put(records(2000) | {b"voyage/1": b"1"})
    rotate(lab, node)
    return node


def move(follower, source):
    follower.stop()
    follower.options[follower.options.index("--primary") + 1] = source
    return follower.start()


def await_the_truth(fooled):
    fooled.wait_version(1)
    wait_until(lambda: fooled.read("false") is None)


def abandoned(follower):
    return "".join(file.read_text() for file in (follower.directory / "abandoned").iterdir())


def test_a_fence_is_lifted_and_a_fooled_relay_takes_a_lower_version(lab, primary):
    honest, absent = lab.follower(primary), lab.follower(primary)
    keep_up(primary, honest, absent)
    restore_id = honest.restore_id()
    absent.stop()
    thief = thief_with_the_key(lab, primary).start()
    relay = lab.follower(primary, source=thief.fleet_address, relay=True)
    below = lab.follower(primary, "--source", relay.fleet_address)
    thief.put({"false": "record"})
    keep_up(thief, relay, below)
    false_version, false_id = below.version(), below.restore_id()
    thief.stop()
    move(relay, primary.fleet_address)
    primary.wait_state("fenced")

    assert "serves nothing" in rotate(lab, primary, expect=None).stderr
    assert "Restart it" in rotate(lab, primary, "--abandon").stdout
    primary.stop()
    primary.start().wait_state("serving")
    for fooled in relay, below:
        await_the_truth(fooled)
        assert '"false"' in abandoned(fooled)
    keep_up(primary, relay, below, honest, absent.start())
    assert below.restore_id() > false_id and false_version != primary.version()
    assert (snapshots(honest), snapshots(absent), honest.restore_id()) == (1, 1, restore_id)
    assert relay.status()["key_number"] == primary.status()["key_number"] > 0


def test_a_fooled_follower_that_calls_while_the_primary_starts_is_put_right(lab, primary):
    absent = lab.follower(primary)  # for which the primary waits as it starts
    keep_up(primary, absent)
    thief = thief_with_the_key(lab, primary).start()
    fooled = lab.follower(primary, source=thief.fleet_address)
    fooled.wait_version(thief.put({"false": "record"}))
    thief.stop()
    rotate(lab, primary, "--abandon")
    for node in fooled, primary, absent:
        node.stop()
    with ThreadPoolExecutor() as pool:
        started = pool.submit(primary.start)
        wait_until(lambda: primary.log().count("feeding followers") == 2)
        fooled.options[fooled.options.index("--primary") + 1] = primary.fleet_address
        fooled.start()
        started.result()
    await_the_truth(fooled)


def test_a_primary_on_an_old_copy_abandons_nothing_and_can_fetch_its_commits(lab, primary):
    follower = lab.follower(primary, relay=True)
    keep_up(primary, follower)
    primary.stop()
    folders = primary.directory, primary.state_dir
    for folder in folders:
        shutil.copytree(folder, f"{folder}.copy")
    primary.start().wait_state("serving")
    follower.wait_version(primary.put({"true": "record"}))
    primary.stop()
    for folder in folders:
        shutil.rmtree(folder)
        shutil.copytree(f"{folder}.copy", folder)
    primary.start().wait_state("fenced")
    assert "tidemark restore" in rotate(lab, primary, "--abandon", expect=None).stderr
    primary.stop()
    lab.run_on(primary, "restore", "--patience", "10s")
    primary.start().wait_state("serving")
    assert primary.read("true") == b"record"


def test_a_fooled_ship_is_put_right_by_file_after_later_rotations(lab, primary):
    token = issue(lab, primary, "ship")
    thief = thief_with_the_key(lab, primary).start()
    ship = lab.follower(primary, source=thief.fleet_address, token_file=token)
    false_version = thief.put({"false": "record"})
    ship.wait_version(false_version)
    thief.stop()
    rotate(lab, primary, "--abandon")
    rotate(lab, primary)
    lab.run("delta", "ticket", ship.address, "ticket")
    lab.run("delta", "make", primary.address, "ticket", "delta")
    lab.run("delta", "apply", ship.address, "delta")
    for _ in range(2):
        assert ship.contents() == primary.contents() and ship.version() < false_version
        ship.kill()
        lab.run_on(ship, "verify")
        ship.start().wait_version(1)
    keep_up(primary, move(ship, primary.fleet_address))


def test_a_relay_forgets_the_thiefs_slice_and_revocation(lab, primary):
    lab.run("slice", "set", "voyage", "--prefix", "voyage/", "--address", primary.address)
    tokens = issue(lab, primary, "sliced", "--slice", "voyage"), issue(lab, primary, "honest")
    thief = thief_with_the_key(lab, primary).start()
    lab.run("slice", "set", "voyage", "--prefix", "voyage/", "--prefix", "key", "--address", thief.address)
    lab.run("token", "revoke", "honest", thief.address)
    relay = lab.follower(primary, source=thief.fleet_address, relay=True)
    sliced, honest = (
        lab.follower(primary, "--source", relay.fleet_address, token_file=token) for token in tokens
    )
    keep_up(thief, sliced, prefix=b"key")
    wait_until(lambda: "revoked" in honest.status()["state_reason"])
    thief.stop()

    rotate(lab, primary, "--abandon")
    move(relay, primary.fleet_address)
    wait_until(lambda: len(sliced.status()["slice"]["ranges"]) == 1)
    honest.stop()
    keep_up(primary, relay, honest.start())
    keep_up(primary, sliced, prefix=b"voyage/")
    assert '"key' not in lab.run("slice", "list", "--address", relay.address).stdout


@pytest.mark.parametrize("kind", ["pair", "group"])
def test_a_fenced_group_serves_again(lab, kind):
    group = getattr(lab, kind)()
    primary = group.primary()
    primary.put(records(100))
    rotate(lab, primary)
    thief = thief_with_the_key(lab, primary).start()
    fooled = lab.follower(primary, source=thief.fleet_address)
    fooled.wait_version(thief.put({"false": "record"}))
    thief.stop()
    move(fooled, group.fleet_address)
    for member in group.members:
        wait_until(lambda: "serves nothing" in member.log())
    rotate(lab, primary, "--abandon")
    group.wait_whole()
    await_the_truth(fooled)
    keep_up(group.primary(), fooled)


def test_a_token_that_the_thief_issued_forwards_nothing(lab, primary):
    thief = thief_with_the_key(lab, primary).start()
    minted = issue(lab, thief, "minted", "--write", "port/")
    thief.stop()
    relay = lab.follower(primary, relay=True)
    intruder, honest = (
        lab.follower(primary, "--source", relay.fleet_address, token_file=token)
        for token in (minted, issue(lab, primary, "honest", "--write", "port/"))
    )
    keep_up(primary, intruder, honest)
    assert writes(intruder, "port/before") and writes(honest, "port/honest")
    rotate(lab, primary)
    assert not writes(intruder, "port/after")
    wait_until(lambda: writes(honest, "port/later"))
    assert not writes(intruder, "port/after") and primary.read("port/after") is None


def test_a_connection_whose_write_the_thief_took_is_closed(lab, primary):
    token = issue(lab, primary, "ship", "--write-all")
    thief = thief_with_the_key(lab, primary).start()
    ship = lab.follower(
        primary, source=f"{thief.fleet_address},{primary.fleet_address}", token_file=token, start=False
    )
    primary.stop()
    keep_up(thief, ship.start())
    wire = Wire(ship.address)
    ship.wait_version(wire.call("COMMIT", "PUT", "false", "record"))
    thief.stop()
    primary.start().wait_state("fenced")
    rotate(lab, primary, "--abandon")
    primary.stop()
    primary.start()
    await_the_truth(ship)
    assert wire.call("READ", "false").startswith("TIMEOUT") and wire.rest() == b""


def writes(follower, key):
    try:
        follower.put({key: "1"})
    except redis.ResponseError:
        return False
    return True


def test_a_follower_is_promoted_when_every_key_is_lost(lab, primary):
    token = issue(lab, primary, "ship")
    heir, ship = lab.follower(primary), lab.follower(primary, token_file=token)
    keep_up(primary, heir, ship)
    contents = primary.contents()
    primary.kill()
    heir.stop()
    lab.run_on(heir, "promote", "--new-root", "new.key", "--force", "--patience", "1s")
    heir.fleet_address = free_address()
    heir.start_as("primary").wait_state("serving")
    assert heir.contents() == contents
    move(ship, heir.fleet_address)
    issue(lab, heir, "ship")
    ship.process.send_signal(signal.SIGHUP)
    keep_up(heir, ship)
    rotate(lab, heir, root="new.key")
    keep_up(heir, ship)
    assert snapshots(ship) == 1
