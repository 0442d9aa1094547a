"""A promoted primary is cut off and replaced, and runs on under load without a restart. All clocks are right.
Its successor must not take one of its later commits for kept. CONTROL=1 leaves out the load.
"""
# Known issue: version-given-twice
from faults import CONTROL, Link, promote, put, read
from rig import TMP, Client, Node, encode, finish

first = Node("first").init().primary()
cut_off = Node("cut-off").follower(first.addr)
assert cut_off.reaches(put(first, "k", "first"), 60)
first.stop()
assert promote(cut_off)[0] == 0
link, heir = Link(cut_off), Node("heir")
read(cut_off.primary(), "k", 60)
assert heir.follower(link.addr).reaches(1, 20)
assert heir.reaches(version := put(cut_off, "k", "shared"), 20)
heir.kill()
link.cut = True
code, said = heir.tool("promote", "--key-file", f"{TMP}/primary.key", "--force", "--patience", "200ms")
assert code == 0, said
heir.relays = False
read(heir.primary(), "k", 60)
made = put(heir, "k", "heir")
print("gap", made - version)
client = Client(cut_off.port)
while not CONTROL and version < made - 1:
    count = min(5000, made - 1 - version)
    client.sock.sendall(encode(["COMMIT", "PUT", "k", "load"]) * count)
    version = [client.reply() for _ in range(count)][-1]
lost = put(cut_off, "k", "lost")
fate = heir.call("WAITVERSION", lost, 0)
finish(not isinstance(fate, list), f"the heir made {made}, the other {lost}, of which the heir says {fate}")
