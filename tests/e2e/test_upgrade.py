"""Rolling upgrades from the previous release, under load."""

import os

import pytest

from harness import BINARY, PREVIOUS_RELEASE, free_address, records, wait_until
from harness.load import Load
from harness.region import Followers

pytestmark = pytest.mark.skipif(
    not PREVIOUS_RELEASE.exists(), reason="needs the previous release, which is built from the git history"
)


def old_primary(lab):
    primary = lab.member("hq")
    primary.binary, primary.fleet_address = PREVIOUS_RELEASE, free_address()
    lab.run_on(primary, "init", binary=PREVIOUS_RELEASE)
    return primary.start()


def old_follower(lab, primary, *options, **more):
    follower = lab.follower(primary, *options, start=False, **more)
    follower.binary = PREVIOUS_RELEASE
    return follower.start()


def upgrade(node):
    node.stop()
    node.binary = BINARY
    node.start()


@pytest.mark.parametrize("order", ["depot relay hq", "hq relay depot", "relay hq depot", "hq depot relay"])
def test_a_lone_primary_and_its_fleet_go_on_by_delta_in_any_order(lab, order):
    primary = old_primary(lab)
    version = primary.put(records(5000))
    relay = old_follower(lab, primary, name="relay", relay=True)
    depot, ship = (
        old_follower(lab, primary, "--source", relay.fleet_address, name=name) for name in ("depot", "ship")
    )
    followers = relay, depot, ship
    for node in followers:
        node.wait_version(version)
    restore_ids = {node: node.restore_id() for node in followers}
    ship.stop()
    with Load([primary]) as load:
        for name in order.split():
            upgrade({"hq": primary, "relay": relay, "depot": depot}[name])
            load.goes_on()
            for node in relay, depot:
                node.wait_version(primary.version())
                assert node.info()["snapshots_applied"] == ("0" if node.binary == BINARY else "1")
    ship.start()
    for node in followers:
        node.wait_version(primary.version())
        assert node.contents() == primary.contents()
    assert ship.info()["snapshots_applied"] == "0"
    assert [node.restore_id() for node in followers] == list(restore_ids.values())


@pytest.mark.parametrize("upgraded", ["ship", "hq", "hq ship"])
def test_a_half_staged_delta_is_finished(lab, upgraded):
    primary = old_primary(lab)
    ship = old_follower(lab, primary, "--cache-mb", 16, name="ship")
    ship.wait_version(primary.put(records(5000)))
    restore_id = ship.restore_id()
    ship.stop()
    for part in range(40):
        version = primary.put({f"cargo/{part:02}/{n:04}": os.urandom(1000) for n in range(1000)})
    with Load([primary]):
        ship.options += ["--max-rate", "4MB"]
        ship.start()
        wait_until((ship.directory / "staging").exists, "a part to be staged")
        assert ship.version() < version
        ship.kill()
        del ship.options[-2:]
        if "hq" in upgraded:
            upgrade(primary)
        if "ship" in upgraded:
            ship.binary = BINARY
        ship.start().wait_version(version)
        assert int(ship.info()["fleet_bytes_received"]) < 38_000_000
    ship.wait_version(primary.version())
    assert ship.contents() == primary.contents()
    assert (ship.info()["snapshots_applied"], ship.restore_id()) == ("0", restore_id)


def test_a_group_with_etcd_goes_on_and_loses_nothing(lab):
    group = lab.group(size=0)
    members = [lab.member(name) for name in ("m1", "m2", "m3")]
    for member in members:
        member.binary = PREVIOUS_RELEASE
    lab.run_on(members[0], "init", binary=PREVIOUS_RELEASE)
    group.found(members[0])
    for member in members[1:]:
        group.enlist(member, "--key-file", group.key_file)
    group.wait_whole()
    group.primary().put(records(5000))
    followers = Followers(lab, group, PREVIOUS_RELEASE)
    with Load(members) as load:
        for member in *group.standbys(), group.primary():
            upgrade(member)
            lab.run("group", "wait", member.address)
            load.goes_on()
        assert {member.info()["snapshots_applied"] for member in members} == {"0"}
        group.primary().kill()
    followers.expect_to_have_followed(group.primary())
