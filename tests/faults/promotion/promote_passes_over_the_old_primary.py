"""`promote` exits 0 although a node that it asks is running and holds later commits, if that node has no
signed version.

The standby is stopped, the primary takes 200 commits and is killed. Its directory is then started as a
follower, as the manual says for an old primary, and the standby is promoted with that node in --peers,
without --force. It must fetch the commits or exit 6. WHAT=fenced instead starts the primary with a mistyped
state directory, so that it runs, is FENCED, and advises promoting a follower.
CONTROL=1 stops the primary cleanly in place of the kill, or starts it with the right state directory.
"""
import os
import time

from rig import TMP, Client, Node, finish

CONTROL, FENCED = os.environ.get("CONTROL"), os.environ.get("WHAT") == "fenced"
old, standby = Node("old").init(), Node("standby")
old.primary()
standby.follower(old.addr)
assert standby.reaches(old.call("COMMIT", "PUT", "first", "1"), 20)
time.sleep(2)
standby.stop()
client = Client(old.port)
last = [client("COMMIT", "PUT", f"cargo/{n}", n) for n in range(200)][-1]
old.stop() if CONTROL or FENCED else old.kill()
if FENCED:
    old.state += "" if CONTROL else "-mistyped"
    old.start()
else:
    os.remove(f"{old.dir}/primary.key")
    old.follower(standby.addr)
status = old.status()
print("the old primary runs:", status["state"], "at version", status["version"], status.get("state_reason"))

code, said = standby.tool(
    "promote", "--force", "--key-file", f"{TMP}/primary.key", *([] if FENCED else ["--peers", old.addr])
)
print(said)
lost = standby.primary().call("READ", *[f"cargo/{n}" for n in range(200)])[2].count(None) if code == 0 else 0
finish(
    code in (0, 6) and lost == 0,
    (
        f"promote exits {code} without --force; the new primary lacks {lost} of 200 commits that a running"
        " node holds"
    ),
)
