"""A few bytes of the primary's data file rot. Both standbys hold that page whole, and no follower does. The
primary should mend itself or give way. Afterwards a new follower calls, and `give-up` is run as the status
advises.
CONTROL=1 makes a switchover once the damage shows.
"""
import os
import time

from group_rig import Group, command
from rig import Client, Err, Node, encode, finish, until

group = Group(options=("--cache-mb", 16, "--scrub-rate", 0))
primary = group.primary()
client = Client(primary.port)
keys = [f"k{n:05}" for n in range(5000)]
for at in range(0, len(keys), 500):
    client("COMMIT", *[word for key in keys[at : at + 500] for word in ("PUT", key, os.urandom(200))])
primary.stop()
with open(f"{primary.dir}/data", "r+b") as data:
    content = data.read()
    data.seek(len(content.rstrip(b"\0")) // 2)
    data.write(os.urandom(64))
primary.start()
assert group.whole()
assert command("switchover", f"127.0.0.1:{primary.port}", "--to", primary.name)[0] == 0
assert group.whole()
time.sleep(2)  # a former primary closes the connections that it took in this time


def unreadable(node):
    client = Client(node.port)
    client.sock.sendall(b"".join(encode(["READ", key]) for key in keys))
    return sum(isinstance(reply, Err) or reply[2] == [None] for reply in [client.reply() for _ in keys])


at_first = unreadable(primary)
print("unreadable at first:", at_first)
assert at_first, "the bytes were in no live page; run it again"
if os.environ.get("CONTROL"):
    assert command("switchover", f"127.0.0.1:{primary.port}")[0] == 0
until(lambda: unreadable(primary) == 0 and unreadable(group.primary()) == 0, 30, 1)
left = {member.name: unreadable(member) for member in group.members}
print("after 30 s:", left)
follower = Node("ship").follower(group.addrs)
fed = follower.reaches(group.primary().call("VERSION")[0], 10)
print("a new follower is", "fed" if fed else "not fed: " + follower.status().get("state_reason", ""))
group.describe()
for page in group.primary().call("DAMAGE"):
    print(command("give-up", f"127.0.0.1:{group.primary().port}", page[0].decode()))
    time.sleep(1)
    print("after give-up:", {member.name: unreadable(member) for member in group.members})
finish(not any(left.values()) and fed, f"keys that cannot be read after 30 s: {left}")
