"""The files of a database whose key has been rotated twice."""

import shutil

import pytest

from golden.commits import contents_after
from golden.nodes import FILES
from harness import free_address

pytestmark = pytest.mark.parametrize("files", sorted(FILES.glob("*-rotated")), ids=lambda path: path.name)


def ship_from(lab, files):
    ship = lab.follower(
        lab.primary(start=False), source=free_address(), token_file=files / "ship.token", start=False
    )
    lab.run_on(ship, "restore", "--from", files / "backup")
    ship.start().wait_version(1)
    return ship


def test_a_delta_file_takes_a_ship_across_a_rotation(lab, files):
    ship = ship_from(lab, files)
    assert ship.contents() == contents_after(3)
    number = ship.status()["key_number"]
    lab.run("delta", "apply", ship.address, files / "delta")
    assert ship.contents() == contents_after(3) | {b"rotated": b"1"}
    assert ship.status()["key_number"] > number > 0


def test_the_root_recovers_the_key(lab, files):
    lab.run("key", "recover", files, "--root-key-file", files / "root.key", "--output", "recovered")
    assert (lab.directory / "recovered").read_text() == (files / "primary.key").read_text()


def test_a_restored_primary_rotates_again_and_feeds_the_carried_token(lab, files):
    primary = lab.add("primary", "restored", (), False, None)
    primary.fleet_address = free_address()
    primary.directory.mkdir()
    for name in "primary.key", "keys", "revocations":
        shutil.copy(files / name, primary.directory)
    lab.run_on(primary, "restore", "--from", files / "backup", "--force", "--patience", "0")
    primary.start().wait_state("serving")
    lab.run("key", "rotate", primary.address, "--root-key-file", files / "root.key", "--force")
    assert "cannot be read" not in primary.log()
    ship = lab.follower(primary, token_file=files / "ship.token")
    ship.wait_version(primary.version())
    assert ship.contents() == contents_after(3)
