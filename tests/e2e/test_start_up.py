"""What a node makes of its directory and its fleet as it starts."""

import pytest
import redis
from harness import free_address


def test_a_directory_that_is_moved_behind_a_symlink_serves_on(lab, primary):
    version = primary.put({b"k": b"1"})
    for disk in "second", "third":
        primary.stop()
        moved = primary.directory.resolve().rename(lab.directory / disk)
        primary.directory.unlink(missing_ok=True)
        primary.directory.symlink_to(moved)
        primary.start()
        assert primary.version() == version
        version = primary.put({b"k": disk})


def test_a_replaced_primary_is_fenced_before_its_first_client(lab, primary):
    heir = lab.follower(primary)
    heir.wait_version(primary.put({b"k": b"1"}))
    primary.stop()
    heir.stop()
    lab.run_on(heir, "promote", "--key-file", primary.key_file, "--force")
    heir.fleet_address = free_address()
    heir.start_as("primary")
    primary.start()
    with pytest.raises(redis.ResponseError, match="FENCED"):
        primary.put({b"k": b"2"})


def test_a_primary_whose_followers_are_away_answers_its_first_client(lab, primary):
    ship = lab.follower(primary)
    ship.wait_version(primary.put({b"k": b"1"}))
    ship.stop()
    primary.stop()
    assert primary.start().read(b"k") == b"1"
