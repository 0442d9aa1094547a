"""`verify` cannot check a directory on a read-only mount, such as a snapshot or a disk that had errors.

A primary is killed with commits, and their IDs, both before and after its last checkpoint. `verify` must find
all of them on a read-only mount, with a header's copy damaged too, and must report a damaged page.
CONTROL=1 leaves the mount writable.
"""
import os

import faults

faults.own_mounts()

from rig import Node, finish  # noqa: E402


def verify_after_damage(name, offset):
    faults.sh("mount", "-o", "remount,rw", disk.root)
    with open(f"{node.dir}/{name}", "r+b") as file:
        file.seek(offset)
        file.write(b"damage")
    if not faults.CONTROL:
        faults.sh("mount", "-o", "remount,ro", disk.root)
    return node.tool("verify")


disk = faults.Disk("disk")
node = Node("primary", disk.root).init().primary()
value = os.urandom(1 << 16)
assert isinstance(node.call("COMMIT", "ID", "a", "SINCE", 1, "PUT", "saved", value), int)
node.stop()
faults.read(node.start(), "saved")
last = node.call("COMMIT", "ID", "b", "SINCE", 1, "PUT", "logged", "1")
node.kill()

sound = verify_after_damage("header.0", 20)
damaged = verify_after_damage("data", open(f"{node.dir}/data", "rb").read().index(value[9000:9016]))
finish(sound[0] == 0 and f"version {last}, 2 keys" in sound[1] and damaged[0] == 3, f"{sound}, {damaged}")
