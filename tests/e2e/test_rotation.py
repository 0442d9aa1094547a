"""A new signing key for a running fleet."""

import shutil
import signal

import pytest

from harness import PREVIOUS_RELEASE, free_address, records, wait_until
from harness.load import Load
from harness.rotation import issue, keep_up, rotate, snapshots, thief_with_the_key


@pytest.fixture
def primary(lab):
    node = lab.primary()
    node.put(records(2000) | {b"voyage/1": b"1"})
    return node


def test_a_fleet_goes_on_by_delta_through_rotations(lab, primary):
    lab.run("slice", "set", "voyage", "--prefix", "voyage/", "--address", primary.address)
    relay = lab.follower(primary, relay=True)
    below = lab.follower(primary, "--source", relay.fleet_address)
    sliced = lab.follower(primary, token_file=issue(lab, primary, "sliced", "--slice", "voyage"))
    rotate(lab, primary)
    later = lab.follower(primary, token_file=issue(lab, primary, "later"), relay=True)
    absent = lab.follower(primary, "--source", later.fleet_address)
    whole = [relay, below, later, absent]
    keep_up(primary, *whole)
    keep_up(primary, sliced, prefix=b"voyage/")
    before = {node: (snapshots(node), node.restore_id()) for node in (*whole, sliced)}
    absent.stop()
    with Load([primary]) as load:
        for _ in range(3):
            rotate(lab, primary)
            load.goes_on()
    absent.start()
    keep_up(primary, *whole)
    keep_up(primary, sliced, prefix=b"voyage/")
    assert {node: (snapshots(node), node.restore_id()) for node in before} == before
    for node in (primary, *whole, sliced):
        node.kill()
        lab.run_on(node, "verify")
        node.start()
    keep_up(primary, *whole)


def test_an_idle_relay_feeds_a_newcomer_after_a_rotation(lab, primary):
    relay = lab.follower(primary, relay=True)
    keep_up(primary, relay)
    rotate(lab, primary)
    newcomer = lab.follower(primary, "--source", relay.fleet_address)
    newcomer.wait_version(primary.version())


def test_a_ship_without_a_link_crosses_rotations_by_file(lab, primary):
    lab.run("backup", primary.address, "first.backup")
    rotate(lab, primary)
    ship = lab.follower(primary, source=free_address(), token_file=issue(lab, primary, "ship"), start=False)
    lab.run_on(ship, "restore", "--from", "first.backup")
    thief = thief_with_the_key(lab, primary).start()
    ship.start().wait_version(1)
    for _ in range(2):
        rotate(lab, primary)
    primary.put({"later": "1"})
    lab.run("delta", "ticket", ship.address, "ticket")
    thief.put({"later": "false"})
    lab.run("delta", "make", thief.address, "ticket", "false.delta")
    lab.run("delta", "make", primary.address, "ticket", "delta")
    lab.run("delta", "apply", ship.address, "delta")
    ship.kill()
    assert (
        "not the primary's" in lab.run("delta", "apply", ship.start().address, "false.delta", expect=2).stderr
    )
    assert ship.contents() == primary.contents()


def test_a_primary_on_the_retired_key_gets_nowhere(lab, primary):
    rotate(lab, primary)
    thief = thief_with_the_key(lab, primary).start()
    thief.put({"false": "1"})
    minted = issue(lab, thief, "minted")
    lab.run("token", "revoke", "honest", thief.address)
    thief.stop()
    honest = lab.follower(primary, "--primary", thief.fleet_address, token_file=issue(lab, primary, "honest"))
    assert "honest" in rotate(lab, primary).stdout
    keep_up(primary, honest)

    intruder = lab.follower(primary, token_file=minted)
    wait_until(lambda: "retired" in intruder.status()["state_reason"])
    primary.stop()
    thief.confirms_at_start = False
    thief.start().wait_state("fenced")
    assert "retired" in thief.status()["state_reason"]
    thief.stop()
    assert "retired" in lab.refusal_to_start(thief)
    primary.start().wait_state("serving")
    keep_up(primary, honest)
    assert honest.read("false") is None and snapshots(intruder) == 0


def test_a_follower_that_the_thief_has_fed_fences_nobody(lab, primary):
    rotate(lab, primary)
    thief = thief_with_the_key(lab, primary).start()
    fooled = lab.follower(primary, source=thief.fleet_address)
    keep_up(thief, fooled)
    lab.run("backup", thief.address, "forged.backup")
    thief.stop()
    fooled.stop()
    rotate(lab, primary)
    fooled.options += ["--primary", primary.fleet_address]
    fooled.start()
    wait_until(lambda: fooled.log().count("has been rotated") == 2)
    wait_until(lambda: fooled.name in [row["name"] for row in primary.status()["fleet"]])
    assert primary.status()["state"] == "serving"

    fooled.stop()
    assert "retired key" in lab.run_on(fooled, "restore", "--from", "forged.backup", expect=6).stderr
    lab.run("backup", primary.address, "true.backup")
    lab.run_on(fooled, "restore", "--from", "true.backup", "--force")
    keep_up(primary, fooled.start())


def test_revocations_hold_across_rotations(lab, primary):
    rotate(lab, primary)
    stolen = issue(lab, primary, "stolen")
    lab.run("token", "revoke", "stolen", primary.address)
    rotate(lab, primary)
    relay = lab.follower(primary, relay=True)
    keep_up(primary, relay)
    ship = lab.follower(primary, "--source", relay.fleet_address, token_file=stolen)
    wait_until(lambda: "revoked" in ship.status()["state_reason"])


def test_a_new_root_takes_new_tokens_but_no_snapshot(lab, primary):
    token = issue(lab, primary, "ship")
    former = token.read_text()
    ship = lab.follower(primary, token_file=token)
    keep_up(primary, ship)
    assert "No earlier token" in rotate(lab, primary, "--new-root").stdout
    version = primary.put({"later": "1"})
    wait_until(lambda: "token" in ship.status()["state_reason"])
    assert ship.version() < version
    issue(lab, primary, "ship")
    ship.process.send_signal(signal.SIGHUP)
    keep_up(primary, ship)
    rotate(lab, primary)
    keep_up(primary, ship)
    assert snapshots(ship) == 1

    token.write_text(former)
    ship.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "keeps its token" in ship.log())
    ship.stop()
    assert "another root" in lab.refusal_to_start(ship)


def test_a_wrong_or_missing_root_changes_nothing(lab, primary):
    rotate(lab, lab.primary(name="other"), root="other.key")
    rotate(lab, primary)
    key = primary.key_file.read_text()
    assert "not this database's" in rotate(lab, primary, root="other.key", expect=2).stderr
    assert "--new-root" in rotate(lab, primary, root="lost.key", expect=2).stderr
    assert "exists" in rotate(lab, primary, "--new-root", expect=2).stderr
    assert primary.key_file.read_text() == key and not (lab.directory / "lost.key").exists()


def test_no_command_writes_over_the_root(lab, primary):
    rotate(lab, primary)
    root = (lab.directory / "root.key").read_text()
    assert "is a secret key" in lab.run("backup", primary.address, "root.key", expect=2).stderr
    assert (lab.directory / "root.key").read_text() == root


def test_a_promotion_needs_the_present_key(lab, primary):
    heir, unaware = lab.follower(primary, relay=True), lab.follower(primary, relay=True)
    keep_up(primary, heir, unaware)
    shutil.copy(primary.key_file, lab.directory / "usb.key")
    unaware.stop()
    rotate(lab, primary)
    keep_up(primary, heir)
    primary.kill()
    words = "--key-file", "usb.key", "--force", "--patience", "3s"
    assert "retired" in lab.run_on(unaware, "promote", *words, "--peers", heir.fleet_address, expect=2).stderr
    heir.stop()
    assert "retired" in lab.run_on(heir, "promote", *words, expect=2).stderr
    lab.run("key", "recover", heir.directory, "--root-key-file", "root.key", "--output", "present.key")
    words = "--key-file", "present.key", *words[2:]
    lab.run_on(heir, "promote", *words)
    heir.start_as("primary").wait_state("serving")
    unaware.options += ["--primary", heir.fleet_address]
    keep_up(heir, unaware.start())


def test_a_promotion_heeds_later_versions_of_the_retired_key(lab, primary):
    token = issue(lab, primary, "depots")
    behind, ahead = (lab.follower(primary, token_file=token, relay=True) for _ in range(2))
    for follower in behind, ahead:
        keep_up(primary, follower)
        follower.stop()
    rotate(lab, primary)
    issue(lab, primary, "depots")
    primary.kill()
    ahead.start()
    words = "--key-file", primary.key_file, "--force", "--patience", "3s", "--peers", ahead.fleet_address
    assert ahead.name in lab.run_on(behind, "promote", *words, expect=6).stderr
    ahead.stop()
    lab.run_on(ahead, "promote", *words[:5])
    ahead.start_as("primary").wait_state("serving")
    assert ahead.read("voyage/now") is not None


def test_backups_and_an_archive_span_a_rotation(lab, primary):
    archiver = lab.archiver(primary)
    archiver.reach(primary.version())
    lab.run("backup", primary.address, "first.backup")
    first = primary.contents()
    retired = primary.key_file.read_text()
    rotate(lab, primary)
    archiver.reach(primary.put({"later": "1"}))
    archiver.stop()
    lab.run("verify", archiver.directory)
    copy = lab.follower(primary, start=False)
    lab.run_on(copy, "restore", "--from", archiver.directory)
    keep_up(primary, copy.start())
    assert snapshots(copy) == 0

    primary.stop()
    current = primary.key_file.read_text()
    primary.key_file.write_text(retired)
    words = "restore", "--from", "first.backup", "--force", "--patience", "1s"
    assert "retired" in lab.run_on(primary, *words, expect=2).stderr
    primary.key_file.write_text(current)
    lab.run_on(primary, *words)
    primary.start().wait_state("serving")
    assert primary.contents() == first
    keep_up(primary, copy)


def test_a_database_can_begin_with_a_root(lab):
    primary = lab.add("primary", "rooted", (), False, None)
    primary.fleet_address = free_address()
    lab.run_on(primary, "init", "--root-key-file", "root.key")
    follower = lab.follower(primary.start())
    keep_up(primary, follower)
    assert "now the root" not in rotate(lab, primary).stdout
    keep_up(primary, follower)


@pytest.mark.parametrize("kind", ["pair", "group"])
def test_members_rotate_together(lab, kind):
    group = getattr(lab, kind)()
    follower = lab.follower(group.primary(), source=group.fleet_address)
    with Load(group.members) as load:
        for _ in range(2):
            rotate(lab, group.standbys()[0])
            load.goes_on()
    group.wait_whole()
    assert len({member.key_file.read_text() for member in group.members}) == 1
    later = lab.follower(
        group.primary(), source=group.fleet_address, token_file=issue(lab, group.primary(), "later")
    )
    lab.run("switchover", group.primary().address)
    group.wait_whole()
    assert "later" in rotate(lab, group.primary()).stdout
    standby = group.standbys()[0]
    standby.kill()
    standby.start()
    group.wait_whole()
    keep_up(group.primary(), follower, later)
    assert snapshots(follower) == 1


def test_a_member_that_was_down_needs_the_new_key(lab):
    group = lab.group()
    down = group.standbys()[0]
    down.stop()
    assert "Nothing was rotated" in rotate(lab, group.primary(), expect=None).stderr
    rotate(lab, group.primary(), "--without", down.address)
    down.start().wait_state("fenced")
    assert "retired" in down.status()["state_reason"]
    down.stop()
    shutil.copy(group.primary().key_file, down.key_file)
    down.start()
    group.wait_whole()


def test_a_pair_that_has_lost_a_member_rotates_after_a_takeover(lab):
    pair = lab.pair()
    primary, [down] = pair.primary(), pair.standbys()
    down.kill()
    primary.wait_state("waiting")
    assert "takeover" in rotate(lab, primary, "--without", down.address, expect=6).stderr
    lab.run("takeover", primary.address)
    rotate(lab, primary, "--without", down.address)
    shutil.copy(primary.key_file, down.key_file)
    down.start()
    pair.wait_whole()


@pytest.mark.skipif(not PREVIOUS_RELEASE.exists(), reason="needs the previous release")
def test_a_follower_of_the_previous_release_waits_for_its_upgrade(lab, primary):
    ship = lab.follower(primary, name="aurora", start=False)
    current, ship.binary = ship.binary, PREVIOUS_RELEASE
    keep_up(primary, ship.start())
    assert "aurora" in rotate(lab, primary, expect=6).stderr
    rotate(lab, primary, "--force")
    wait_until(lambda: "0.6.0" in ship.status()["state_reason"])
    ship.stop()
    ship.binary = current
    keep_up(primary, ship.start())
    assert snapshots(ship) == 1
