"""The formats that release 0.3.0 did not have."""

import json
import shutil

import pytest
import redis

from golden.commits import FIRST_SLICE, SECOND_SLICE, adding, computed, contents_after, within
from golden.nodes import FILES, expect_only_a_reboot, lay_out, slices_of, supervised, traffic_of
from harness import free_address, wait_until
from harness.archiver import version_of

pytestmark = pytest.mark.parametrize(
    "files", sorted(FILES.glob("*/sliced")), ids=lambda path: path.parent.name
)


@pytest.fixture
def reached(files):
    return json.loads((files / "reached.json").read_text())


@pytest.fixture
def primary(lab, files):
    return lay_out(lab.primary(start=False), files)


@pytest.fixture
def ship(lab, primary, files):
    return lab.follower(primary, name="ship", token_file=files / "ship.token", start=False)


def expect_to_be_fed(ship, primary):
    primary.wait_state("serving")
    ship.wait_version(primary.put({SECOND_SLICE: "new", "outside": "1"}))
    assert ship.contents(SECOND_SLICE) == within(SECOND_SLICE, contents_after(3)) | {SECOND_SLICE: b"new"}


def test_a_log_of_computed_commits_is_replayed_with_their_ids(primary, reached):
    primary.start().wait_version(reached["version"])
    assert wait_until(lambda: primary.info()["root_hash"]) == reached["root_hash"]
    assert primary.call(*adding()) == reached["version"]
    assert primary.contents() == contents_after(3) | computed()


def test_a_slice_serves_alone_and_goes_on_by_delta(lab, primary, ship, files, reached):
    lab.run_on(lay_out(ship, files, "ship"), "verify")
    ship.start().wait_version(reached["version"])
    assert ship.contents(SECOND_SLICE) == within(SECOND_SLICE, contents_after(3))
    with pytest.raises(redis.ResponseError, match="OUTSIDE"):
        ship.read(FIRST_SLICE)
    expect_to_be_fed(ship, primary.start())
    assert ship.info()["snapshots_applied"] == "0"
    expect_only_a_reboot(ship, reached["restore_id"])


@pytest.mark.parametrize("lost", ["primary/slices", "primary.state/*.slices"])
def test_either_copy_of_a_definition_feeds_its_slice(lab, primary, ship, lost):
    (copy,) = lab.directory.glob(lost)
    shutil.rmtree(copy)
    expect_to_be_fed(ship.start(), primary.start())


def test_a_definition_that_was_learned_from_a_ship_feeds_its_slice(primary, ship, files):
    for folder in primary.directory / "slices", slices_of(primary):
        shutil.copytree(files / "learned.slices", folder, dirs_exist_ok=True)
    expect_to_be_fed(ship.start(), primary.start())


def test_a_backup_brings_its_definitions_to_a_relay(lab, primary, files):
    relay = lab.follower(primary, source=free_address(), relay=True, start=False)
    lab.run_on(relay, "restore", "--from", files / "backup")
    relay.start().wait_version(1)
    assert relay.contents() == contents_after(3) | computed()
    (restored,), (written,) = ((each / "slices").iterdir() for each in (relay.directory, primary.directory))
    assert restored.read_bytes() == written.read_bytes()


@pytest.mark.parametrize("from_ticket", [False, True])
def test_a_slices_backup_restores_and_a_delta_file_changes_its_ranges(lab, primary, files, from_ticket):
    delta = lab.directory / "delta" if from_ticket else files / "ship.delta"
    if from_ticket:
        lab.run("delta", "make", primary.start().address, files / "ship.ticket", delta)
    ship = lab.follower(primary, source=free_address(), token_file=files / "ship.token", start=False)
    lab.run_on(ship, "restore", "--from", files / "ship.backup")
    ship.start().wait_version(1)
    assert ship.contents(FIRST_SLICE) == within(FIRST_SLICE, contents_after(1))
    lab.run("delta", "apply", ship.address, delta)
    assert ship.contents(SECOND_SLICE) == within(SECOND_SLICE, contents_after(3))


def test_an_archive_restores_each_stage_and_goes_on_by_delta(lab, primary, files, reached):
    archive = shutil.copytree(files / "archive", lab.directory / "archive")
    lab.run("verify", archive)
    written = len(list(archive.glob("*.delta")))
    assert written >= 2 and max(map(version_of, archive.glob("*.delta"))) == reached["version"]
    points = {version: contents_after(number + 1) for number, version in enumerate(reached["stages"])}
    archiver = lab.archiver(primary.start())
    points[archiver.reach(primary.put({"new": "1"}))] = contents_after(3) | computed() | {b"new": b"1"}
    assert archiver.files()[-1].suffix == ".delta"
    for version, pairs in points.items():
        copy = lab.follower(primary, source=free_address(), start=False)
        lab.run_on(copy, "restore", "--from", archive, "--at", version)
        copy.start().wait_version(version)
        assert copy.contents() == pairs


def test_a_followers_bytes_this_month_are_kept(ship, files, reached):
    assert lay_out(ship, files, "ship").start().status()["month_bytes"] >= reached["month_bytes"] > 0


def test_a_removed_regions_bytes_still_count(lab, primary, ship, files):
    """The ship's own count keeps it in the month in which both were written, since it reaches no primary."""
    supervisor = supervised(lab, lay_out(ship, files, "ship"), primary, files / "ship.token", 10**8)
    shutil.copy(files / "regions.traffic", traffic_of(supervisor))
    supervisor.start()
    wait_until(lambda: 10**7 < ship.status()["monthly_budget"] < 10**8 - 1000, "the budget to be divided")
