"""A file is replaced or cut short under a primary whose client is committing."""
import glob
import os
import re
import shutil
import threading

from faults import CONTROL
from group_rig import command
from pair_rig import must
from rig import TMP, until


def spoil(primary, ledger, name, how):
    """The file is "replaced" by an older copy, or "cut" in half. With CONTROL=1 it is always an old log."""
    if CONTROL:
        name, how = "log", "replaced"
    path = max(glob.glob(f"{primary.state}/*.witness" if name == "witness" else f"{primary.dir}/{name}*"))
    shutil.copy(path, f"{TMP}/older")
    enough = threading.Event()

    def commit():
        while not enough.is_set() and isinstance(ledger.send(primary), int):
            pass

    client, before = threading.Thread(target=commit), len(ledger.acknowledged)
    client.start()
    assert until(lambda: len(ledger.acknowledged) > before + 50, 60)
    if how == "replaced":
        os.rename(f"{TMP}/older", path)
    else:
        os.truncate(path, os.path.getsize(path) // 2)
    assert until(lambda: primary.status().get("state") == "failed", 60)
    enough.set()
    client.join()


def put_key_back(node):
    shutil.copy(f"{TMP}/primary.key", node.dir)


def give_up_every_page(primary, ledger):
    """Until the keys of the ledger can all be read."""

    def is_whole():
        address = f"127.0.0.1:{primary.port}"
        if pages := re.findall(r"\b[0-9a-f]{12}\b", command("give-up", address)[1]):
            command("give-up", address, *dict.fromkeys(pages))
        return isinstance(primary.call("READ", *ledger.acknowledged), list)

    must(until(is_whole, 120), f"keys still cannot be read: {primary.status().get('state_reason')}")
