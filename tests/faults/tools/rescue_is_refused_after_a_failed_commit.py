"""The manual's rescue for "a file was replaced", on a primary whose client is committing.

The data file is replaced by an older copy. The commit that notices it fails. As the manual says, a backup is
taken, the node is stopped, and the backup is restored without --force. That must exit 0, with every
acknowledged commit. CONTROL=1 stops the client before the file is replaced.
"""
import os
import shutil
import threading

from faults import CONTROL, read
from pair_rig import Ledger, back_up
from rig import TMP, Node, finish, until

primary, ledger, enough = Node("primary").init().primary(), Ledger(), threading.Event()
ledger.commit(primary, 20)
shutil.copy(f"{primary.dir}/data", f"{TMP}/older")


def commit():
    while not enough.is_set() and isinstance(ledger.send(primary), int):
        pass


client = threading.Thread(target=commit)
client.start()
assert until(lambda: len(ledger.acknowledged) > 100, 30)
if CONTROL:
    enough.set()
    client.join()
os.rename(f"{TMP}/older", f"{primary.dir}/data")
assert until(lambda: primary.status()["state"] == "failed", 20)
client.join()

backup = back_up(primary)
primary.stop()
code, said = primary.tool("restore", "--from", backup)
primary.start()
if code != 0:
    finish(False, f"restore exits {code}: {said}. A start then gives: {read(primary, 'cargo/00000')}")
ledger.is_held_by(primary)
finish(True, f"restore exits 0, with all {len(ledger.acknowledged)} acknowledged commits")
