"""A range is taken from a ship's slice, and the ship has that change. The primary is then lost, and a
follower that missed the change is promoted. The ship has no link, so it sends a ticket, which holds the later
definition under the primary's signature. The delta file must bring it nothing of the withdrawn range. A
refusal is right too.

CONTROL=1 lets the ship connect for a moment before it writes the ticket.
"""
import time

from command_rig import at, run, value
from ship_rig import follow, issue, new_ship, ranges, set_slice
from thin_link import ThinLink
from faults import CONTROL
from rig import TMP, Node, finish, until

p = Node("p").init().primary()
heir = Node("heir").follower(p.addr)
version = p.call("COMMIT", "PUT", "own/1", "cargo", "PUT", "withdrawn/1", "old")
set_slice(p, "aurora", "own/", "withdrawn/")
link = ThinLink(p)
ship = follow(new_ship("ship"), link.addr, issue(p, "aurora", "aurora"), "--source", link.addr)
assert ship.reaches(version, 30) and heir.reaches(version, 30)
assert until(lambda: run("backup", at(heir), f"{TMP}/probe", "--slice", "aurora")[0] == 0, 30)
heir.stop()

set_slice(p, "aurora", "own/")
assert until(lambda: "OUTSIDE" in str(value(ship, "withdrawn/1")), 30)
link.down = True
link.drop()
p.kill()

code, said = heir.tool("promote", "--key-file", f"{TMP}/primary.key", "--force", "--patience", "1s")
assert code == 0, said
link.node = heir.primary()
assert heir.call("TOKEN", "CONFIRM") == b"OK"  # and the change is not repeated
if CONTROL:
    link.down = False
    assert ship.reaches(heir.call("COMMIT", "PUT", "own/2", "cargo"), 30)
    link.down = True
    link.drop()
heir.call("COMMIT", "PUT", "own/3", "cargo", "PUT", "withdrawn/2", "written after the withdrawal")

assert run("delta", "ticket", at(ship), f"{TMP}/ticket")[0] == 0
code, said = run("delta", "make", at(heir), f"{TMP}/ticket", f"{TMP}/delta", "--slice", "aurora")
if code == 0:
    code, said = run("delta", "apply", at(ship), f"{TMP}/delta")
by_file = value(ship, "withdrawn/2")

link.down = False
assert ship.reaches(heir.call("COMMIT", "PUT", "withdrawn/3", "written after the withdrawal"), 60)
time.sleep(2)
by_link = value(ship, "withdrawn/3")
finish(
    "OUTSIDE" in str(by_file) and "OUTSIDE" in str(by_link),
    f"after the delta file (exit {code}) the ship reads {str(by_file)[:40]}; once it has a link again "
    f"{str(by_link)[:40]}; its ranges are {ranges(ship)}",
)
