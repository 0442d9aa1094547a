"""A refused `promote` or `restore` converts the witness of 0.2.0, which then refuses to start on it.

The directories are of 0.2.0. This release's `promote` is refused since the primary still runs, and its
`restore` of the primary since a follower is ahead of the backup. Each witness and each store's headers must
keep their format. CONTROL=1 gives no command.
"""
from pathlib import Path

from faults import CONTROL, promote, read
from rig import Node, finish
from stored import FILES, stored_by

SLOT_BYTES, NAME_AND_FORMAT = 4096, 12


def formats(node):
    files = [*Path(node.state).glob("*.witness"), *Path(node.dir).glob("header.*")]
    data = [file.read_bytes() for file in files]
    return {each[at : at + NAME_AND_FORMAT] for each in data for at in range(0, len(each), SLOT_BYTES)}


def formats_added(node, command):
    before = formats(node)
    if not CONTROL:
        code, said = command()
        assert code == 6, said
    return formats(node) - before


running, heir = stored_by("0.2.0", Node("running")), stored_by("0.2.0", Node("heir"), "follower")
read(running.primary(), "k")
added = formats_added(heir, lambda: promote(heir, "--peers", running.addr))
running.stop()
primary, backup = stored_by("0.2.0", Node("primary")), FILES / "0.2.0" / "backup"
added |= formats_added(primary, lambda: primary.tool("restore", "--from", backup, "--patience", "3s"))
finish(not added, f"the refused commands wrote {added or 'no new format'}")
