"""A pair's primary runs in a virtual machine, of which a snapshot is taken with its memory. After 50 commits
the machine is taken back to that snapshot. There is no other fault: the standby runs all along and has every
commit, and nobody runs `takeover`. A member that then acknowledges commits must have those 50, and give no
version out twice.
CONTROL=1 takes the snapshot after the commits.
"""
import time

from command_rig import commit
from machine_rig import HOST, Machine
from faults import CONTROL
from group_rig import Pair
from harness.wiring import Wiring
from rig import Node, finish, until

pair = Pair.__new__(Pair)
pair.name, pair.options, pair.wiring = "north", ("--cache-mb", 16), Wiring()
pair.members = machine, standby = [Machine("m1"), Node("m2")]
proxy = pair.wiring.options_for(machine, machine.addr)[1].replace("127.0.0.1", HOST)
machine.boot("--group", pair.name, "--members", pair.addrs, "--proxy", proxy, *pair.options)
pair.enlist(standby)
assert pair.whole(90)
commit(machine, "PUT", "first", 1)
go_back = None if CONTROL else machine.snapshot()
assert pair.whole(60)
keys = [f"slot/{n}" for n in range(50)]
before = [commit(machine, "PUT", key, "booked by A") for key in keys]
assert standby.reaches(before[-1], 30)
(go_back or machine.snapshot())()

after, primary, end = [], None, time.time() + 40
while len(after) < 70 and time.time() < end:
    for member in pair.members:
        if isinstance(reply := member.call("COMMIT", "PUT", f"later/{len(after)}", "B", timeout=5), int):
            after.append(reply)
            primary = member
            break
    else:
        time.sleep(0.2)
time.sleep(3)
pair.describe()
one, other = (member.call("READ", keys[0], "later/0") for member in pair.members)
differ = isinstance(one, list) and one[0] == other[0] and one[2] != other[2]
print("the members read", one, "and", other)
if not primary:
    finish(not CONTROL, "no member acknowledges commits")
held = until(lambda: isinstance(reply := primary.call("READ", *keys), list) and reply[2], 10)
lost, twice = held.count(None) if held else "?", len(set(before) & set(after))
finish(
    not (lost or twice or differ),
    f"{primary.name} lacks {lost} of 50 acknowledged commits, and gave {twice} versions out twice;"
    " the members"
    f" differ at one version: {differ}; the standby is {standby.status().get('state')}",
)
