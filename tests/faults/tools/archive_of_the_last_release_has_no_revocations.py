"""In mid-upgrade, an archive is kept of a primary that still runs 0.5.0 and has revoked a token. A relay is
restored from that archive, and has no link to the primary yet.

It must not feed the revoked token. CONTROL=1 restores the relay from a
backup of the same primary.
"""
import subprocess

from faults import CONTROL, put, read, sh
from pair_rig import back_up, restore
from previous import PREVIOUS
from rig import BIN, TMP, Node, finish, until

ARCHIVE = f"{TMP}/archive"

primary, archiver, relay, thief = map(Node, ("primary", "archiver", "relay", "thief"))
primary.program = [PREVIOUS]
primary.init().primary()
address = f"127.0.0.1:{primary.port}"
sh(*primary.program, "token", "issue", "aurora", "--address", address, "-o", f"{TMP}/stolen")
sh(*primary.program, "token", "revoke", "aurora", "--address", address)
put(primary, "cargo/1", "booked after the theft")

with open(archiver.log, "ab") as log:
    archiver.proc = subprocess.Popen([BIN, "archive", address, ARCHIVE], stderr=log)
assert until(lambda: "is at version" in archiver.tail(), 30)
restore(relay, "--from", back_up(primary) if CONTROL else ARCHIVE)
primary.stop()
assert isinstance(read(relay.follower(primary.addr), "cargo/1", 20), list)

thief.args = ["follower", "--primary", relay.addr, "--token-file", f"{TMP}/stolen"]
thief.start()
until(lambda: thief.status().get("snapshots_applied"), 10)
thief.stop()
thief.tool("restore")  # so that it serves without the primary's voucher
reply = read(thief.start(), "cargo/1", 3)
finish(not isinstance(reply, list), f"the revoked token's follower reads {reply}")
