"""`restore`, `verify` and `diff` read a backup from a pipe as they do from a file."""

import os
import subprocess

import pytest

from harness import records

CONTENT = records(5000) | {b"large/%d" % n: os.urandom(500_000) for n in range(6)}


@pytest.fixture
def backup(lab, primary):
    primary.put(CONTENT)
    return lab.run("backup", primary.address, "-", text=False).stdout


def restore(lab, node, backup, *words, **options):
    return lab.run_on(node, "restore", "--from", "-", *words, input=backup, text=False, **options)


def spoiled(backup):
    middle = len(backup) // 2
    flipped = backup[:middle] + bytes([backup[middle] ^ 1]) + backup[middle + 1 :]
    return flipped, backup[:middle], backup[:-1], backup + b"more", b"", b"text"


def test_a_pipe_seeds_a_follower_and_then_replaces_its_data(lab, primary, backup):
    ship = lab.follower(primary, start=False)
    primary.put({b"later": b"1"})
    later = lab.run("backup", primary.address, "-", text=False).stdout
    primary.stop()
    for piped, content in (backup, CONTENT), (later, CONTENT | {b"later": b"1"}):
        restore(lab, ship, piped)
        assert ship.start().contents() == content
        ship.stop()


def test_a_pipe_restores_a_primary(lab, primary, backup):
    primary.put({b"later": b"1"})
    primary.stop()
    restore(lab, primary, backup, "--force", "--patience", "100ms")
    assert primary.start().contents() == CONTENT


def test_a_spoiled_pipe_changes_nothing(lab, primary, backup):
    new, old = lab.follower(primary, name="new", start=False), lab.follower(primary, name="old", start=False)
    restore(lab, old, backup)
    files = sorted(os.listdir(old.directory))
    for piped in spoiled(backup):
        for node in new, old:
            assert restore(lab, node, piped, expect=None).returncode in (2, 3)
        assert not list(new.directory.glob("*"))
        assert lab.run("verify", "-", input=piped, text=False, expect=None).returncode in (2, 3)
        diff = lab.run("diff", primary.address, "-", "-o", "undo", input=piped, text=False, expect=None)
        assert diff.returncode in (2, 3) and not list(lab.directory.glob("undo*"))
    assert sorted(os.listdir(old.directory)) == files
    assert f"{len(CONTENT)} keys" in lab.run_on(old, "verify").stdout


def test_verify_and_diff_say_of_a_pipe_what_they_say_of_the_file(lab, primary, backup):
    (lab.directory / "backup").write_bytes(backup)
    os.mkfifo(lab.directory / "fifo")
    primary.put({b"later": b"1"})
    for words, start in (["verify"], b" is sound"), (["diff", primary.address], b'"later"'):
        wanted = lab.run(*words, "backup", text=False).stdout.split(start)[1]
        for name in "-", "/dev/stdin":
            assert lab.run(*words, name, input=backup, text=False).stdout.split(start)[1] == wanted
        with subprocess.Popen(["cp", "backup", "fifo"], cwd=lab.directory):
            assert lab.run(*words, "fifo", text=False).stdout.split(start)[1] == wanted


def test_a_slices_backup_comes_down_a_pipe(lab, primary, backup):
    lab.run("slice", "set", "scans", "--prefix", "large/", "--address", primary.address)
    sliced = lab.run("backup", primary.address, "-", "--slice", "scans", text=False).stdout
    ship = lab.follower(primary, start=False)
    restore(lab, ship, sliced)
    assert " 6 keys" in lab.run_on(ship, "verify").stdout
