"""A primary that is restored on a new machine, from a backup that is older than a rotation."""

import pytest

from harness import records, wait_until
from harness.rotation import issue, keep_up, rotate


def ship_with_a_slice(lab, primary, name, **options):
    lab.run("slice", "set", name, "--prefix", "voyage/", "--address", primary.address)
    return lab.follower(primary, token_file=issue(lab, primary, name, "--slice", name), **options)


@pytest.fixture
def past(lab):
    """The lost primary, its two keys, a depot, and a ship from each stage of its life."""
    primary = lab.primary()
    primary.put(records(2000))
    rotate(lab, primary)
    ships = [ship_with_a_slice(lab, primary, "early")]
    lab.run("backup", primary.address, "old.backup")
    retired = primary.key_file.read_text()
    ships.append(ship_with_a_slice(lab, primary, "between"))
    rotate(lab, primary)
    ships.append(ship_with_a_slice(lab, primary, "late"))
    depot = lab.follower(primary)
    keep_up(primary, depot, *ships, prefix=b"voyage/")
    for node in depot, *ships, primary:
        node.stop()
    return primary, retired, primary.key_file.read_text(), depot, ships


def restore_elsewhere(lab, lost, key):
    node = lab.add("primary", "restored", (), False, None)
    node.fleet_address = lost.fleet_address
    node.directory.mkdir()
    node.key_file.touch(0o600)
    node.key_file.write_text(key)
    words = lab.run_on(node, "restore", "--from", "old.backup", "--force", "--patience", "0").stdout
    assert "may have been retired" in words
    return node.start()


def rotate_once_called(lab, primary):
    wait_until(lambda: rotate(lab, primary, expect=None).returncode == 0)


@pytest.mark.parametrize("has_the_retired_key", [False, True])
def test_no_token_or_slice_ends_at_the_next_rotation(lab, past, has_the_retired_key):
    lost, retired, present, depot, ships = past
    primary = restore_elsewhere(lab, lost, retired if has_the_retired_key else present)
    primary.put({"voyage/mine": "1"})
    assert "no follower has caught up" in rotate(lab, primary, expect=6).stderr
    depot.start()
    if has_the_retired_key:
        primary.wait_state("fenced")
        primary.stop()
        primary.key_file.write_text(present)
        primary.start()
    rotate_once_called(lab, primary)
    rotate(lab, primary)
    keep_up(primary, *[ship.start() for ship in ships], prefix=b"voyage/")
    assert ships[-1].read("voyage/mine") == b"1"


def test_a_primary_that_no_follower_calls_rotates_by_force(lab, past):
    lost, _, present, _, ships = past
    primary = restore_elsewhere(lab, lost, present)
    rotate(lab, primary, "--force")
    rotate(lab, primary)
    keep_up(primary, *[ship.start() for ship in ships[:2]], prefix=b"voyage/")
