"""Two primaries of this release each have their state directory on an ext4 volume of its own. One was first
run by 0.3.0. Each takes the same commits from one client, and the volumes count what is written.

The changelog promises that the witness writes about half as much as in 0.3.0, so the upgraded one must not
write much more than the new one.
CONTROL=1 begins both with this release.
"""
from faults import CONTROL, Disk, own_mounts, put

own_mounts()

import glob
import os
from pathlib import Path

from rig import Client, Node, finish
from stored import stored_by

COMMITS = 1000


def cost(name, is_upgraded):
    disk, node = Disk(f"{name}.disk", 600), Node(name)
    node.state = f"{disk.root}/state"
    if is_upgraded:
        stored_by("0.3.0", node)
        os.setxattr(glob.glob(f"{node.state}/*.witness")[0], "user.tidemark.1", b"")  # which git cannot keep
    put((node if is_upgraded else node.init()).primary(), "k", 1)
    node.stop()
    client, device, sectors = Client(node.start().port), os.stat(disk.root).st_dev, []
    for _ in range(2):
        for _ in range(COMMITS):
            assert isinstance(client("COMMIT", "PUT", "k", os.urandom(500)), int)
        sectors.append(
            int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[6])
        )
    node.kill()
    return (sectors[1] - sectors[0]) * 512 // COMMITS, os.listxattr(glob.glob(f"{node.state}/*.witness")[0])


new, _ = cost("new", False)
upgraded, names = cost("upgraded", not CONTROL)
finish(
    upgraded < 1.4 * new,
    f"a commit writes {upgraded} bytes, and {new} on a new node; the witness has {names}",
)
