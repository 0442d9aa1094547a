"""docs/internals/clients.md says that all operators' requests but STATUS need the full password. Sends each
with the read-only one. CONTROL=1 leaves DAMAGE out.
"""
import os

from rig import TMP, Client, Node, finish

for name in ("full", "read"):
    open(f"{TMP}/{name}", "w").write(name + "-password\n")
node = Node("primary").init()
node.status = lambda: "NOAUTH" in node.call("PING")
node.primary("--password-file", f"{TMP}/full", "--read-password-file", f"{TMP}/read")
client = Client(node.port)
client("AUTH", "read-password")
requests = [
    "BACKUP",
    "TICKET",
    "DELTA MAKE x",
    "NEXT",
    "DELTA BEGIN",
    "DELTA WRITE x",
    "DELTA FINISH",
    "GIVEUP x",
    "FORGET FOLLOWER x",
    "FORGET OLD-PRIMARY",
    "TOKEN ISSUE x",
    "TOKEN REVOKE x",
    "GROUP SWITCHOVER",
]
requests += [] if os.environ.get("CONTROL") else ["DAMAGE"]
allowed = [r for r in requests if not str(client(*r.split())).startswith("READONLY")]
finish(
    not allowed,
    f"the read-only password ran {len(allowed)} of {len(requests)} operators' requests: {allowed}",
)
