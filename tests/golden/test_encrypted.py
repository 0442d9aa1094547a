"""Encrypted files, and their keys."""

import pytest

from golden.commits import contents_after
from golden.nodes import FILES, lay_out
from golden.write_encrypted import LARGE
from harness import free_address

pytestmark = pytest.mark.parametrize("files", sorted(FILES.glob("*-encrypted")), ids=lambda path: path.name)


def ship_from(lab, files, source):
    primary = lab.primary(start=False)
    ship = lab.follower(primary, source=free_address(), token_file=files / "ship.token", start=False)
    lab.run_on(ship, "restore", "--from", source, "--decrypt-key-file", files / "key")
    ship.start().wait_version(1)
    return ship


def test_the_backup_restores_and_the_delta_applies(lab, files):
    ship = ship_from(lab, files, files / "backup")
    assert ship.contents() == contents_after(3)
    assert (files / "delta").read_bytes().startswith(b"TMDELTA\n\2")
    lab.run("delta", "apply", ship.address, files / "delta")
    assert ship.contents() == contents_after(3) | {b"encrypted": b"1"}


def test_a_backup_of_several_messages_restores(lab, files):
    assert ship_from(lab, files, files / "large.backup").read("large") == LARGE[b"large"]


def test_the_archive_restores(lab, files):
    lab.run("verify", files / "archive")
    assert ship_from(lab, files, files / "archive").contents() == contents_after(3) | {b"encrypted": b"1"}


def test_the_public_key_and_the_ticket_still_get_encrypted_files(lab, files):
    primary = lay_out(lab.primary(start=False), FILES / "0.4.0").start()
    primary.wait_state("serving")
    lab.run("backup", primary.address, "backup", "--encrypt-to", files / "key.pub")
    lab.run("verify", "backup", "--decrypt-key-file", files / "key")
    assert (
        "encrypted"
        in lab.run("delta", "make", primary.address, files / "ticket", "delta", "--for", "ship").stderr
    )
    assert (lab.directory / "delta").read_bytes().startswith(b"TMDELTA\n\2")
