"""The primary is lost, and a follower is promoted and takes a commit. It is cut off, and a second follower,
which never heard of that, is promoted and takes one too. The link returns, and the first one's call gets
through a few seconds before the second's.

"Each primary is fenced by the other's version", and an old primary is fenced when it meets a node of the new
history. So the first must take no more commits.

With CONTROL=1 the first takes no commit before the cut, so that the two are no rivals.
"""
import time

from faults import CONTROL, Link, promote, put, read
from rig import Node, finish, until

lost, first, second = Node("lost").init().primary(), Node("first"), Node("second")
nobody = Node("nobody")  # a link that leads there refuses every call
to_first, to_second = Link(nobody), Link(nobody)
for node, other in ((first, to_second), (second, to_first)):
    node.relays = False
    node.follower(f"{lost.addr},{other.addr}")
version = put(lost, "k", "of the lost")
assert first.reaches(version, 30) and second.reaches(version, 30)
lost.kill()

for node in (first, second):
    code, said = promote(node)
    assert code == 0, said
    node.relays = True
    read(node.primary(), "k", 30)
    if node is second or not CONTROL:
        put(node, "k", f"of the {node.name}")

to_second.node = second
assert until(lambda: "fenced" in (first.status()["state"], second.status()["state"]), 30), "they never met"
time.sleep(2)
to_first.node = first
until(lambda: first.status()["state"] == "fenced", 25)
reply = first.call("COMMIT", "PUT", "k", "after they met")
finish(
    not isinstance(reply, int),
    f"after they met, the successor is {second.status()['state']}; the replaced primary is"
    f" {first.status()['state']}, and answers a commit with {str(reply)[:40]}",
)
