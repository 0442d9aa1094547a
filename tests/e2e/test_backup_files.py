"""Checking and reading a backup, and restoring one as root."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import BINARY, records

NOBODY = 65534


def test_verify_tells_of_a_backup_what_it_tells_of_the_node(lab, primary):
    primary.put(records(5000) | {b"large": os.urandom(100_000)})
    lab.run("backup", primary.address, "backup")
    primary.stop()
    (lab.directory / "scratch").mkdir()
    said = lab.run("verify", "backup", env=os.environ | {"TMPDIR": "scratch"}).stdout
    assert said.split(" is sound")[1] == lab.run_on(primary, "verify").stdout.split(" is sound")[1]
    assert not list((lab.directory / "scratch").iterdir())


def test_a_spoiled_backup_fails_verify_and_gives_no_differences(lab, primary):
    primary.put(records(5000))
    lab.run("backup", primary.address, "backup")
    whole = (lab.directory / "backup").read_bytes()
    flipped = [whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :] for at in (50, len(whole) // 2)]
    for spoiled in (*flipped, whole[:-1], b"", b"text"):
        (lab.directory / "spoiled").write_bytes(spoiled)
        assert lab.run("verify", "spoiled", expect=None).returncode in (2, 3)
        assert lab.run("diff", primary.address, "spoiled", "-o", "undo", expect=None).returncode in (2, 3)
        assert not list(lab.directory.glob("undo*"))


def test_diff_refuses_another_database_and_a_backward_range(lab, primary):
    other = lab.primary(name="other")
    lab.run("backup", other.address, "backup")
    assert "is of database" in lab.run("diff", primary.address, "backup", expect=2).stderr
    lab.run("diff", other.address, "backup", "--start", "b", "--end", "a", expect=2)
    assert lab.run("diff", other.address, "backup").stdout == ""


@pytest.fixture
def service_home():
    """Outside pytest's own directory, which only its user may enter."""
    with tempfile.TemporaryDirectory() as home:
        shutil.copy(BINARY, home)
        os.chown(home, NOBODY, NOBODY)
        yield Path(home)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_leaves_a_service_its_files(lab, primary, service_home):
    primary.put(records(100))
    lab.run("backup", primary.address, "backup")
    primary.stop()
    node = [service_home / "ship", "--state-dir", service_home / "state"]
    for words in (
        ["restore", *node, "--from", "backup"],
        ["restore", *node, "--from", "backup"],
        ["verify", *node],
        ["promote", *node, "--key-file", primary.key_file, "--force"],
        ["restore", *node, "--force"],
    ):
        lab.run(*words)
        made = [path for path in service_home.rglob("*") if path.name != BINARY.name]
        assert {(path.stat().st_uid, path.stat().st_gid) for path in made} == {(NOBODY, NOBODY)}, words
    subprocess.run([service_home / BINARY.name, "verify", *node], user=NOBODY, group=NOBODY, check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_keeps_the_key_of_a_database_that_it_makes_below_a_users_directory(lab, service_home):
    lab.run("init", service_home / "db", "--state-dir", lab.directory / "state")
    assert (service_home / "db" / "primary.key").stat().st_uid == 0
