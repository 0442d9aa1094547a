"""Rotations, and a thief who has the key."""

import shutil
import time

from .node import free_address


def rotate(lab, node, *words, root="root.key", **options):
    return lab.run("key", "rotate", node.address, "--root-key-file", root, *words, **options)


def issue(lab, primary, name, *words):
    lab.run("token", "issue", name, primary.address, "--output", f"{name}.token", *words)
    return lab.directory / f"{name}.token"


def keep_up(primary, *followers, prefix=b""):
    version = primary.put({"voyage/now": str(time.time())})
    for follower in followers:
        follower.wait_version(version)
        assert follower.contents(prefix) == primary.contents(prefix)


def snapshots(follower):
    return follower.log().count("by a snapshot")


def thief_with_the_key(lab, primary):
    """A primary with a jump of its own, which has never heard of the fleet."""
    lab.run("backup", primary.address, "stolen.backup")
    thief = lab.add("primary", "thief", (), False, None)
    thief.fleet_address = free_address()
    thief.directory.mkdir()
    shutil.copy(primary.key_file, thief.key_file)
    lab.run_on(thief, "restore", "--from", "stolen.backup", "--force", "--patience", "0")
    return thief
