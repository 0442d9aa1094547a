"""During an upgrade, a pair's standby and a ship still run 0.5.0. Changes of slices and revocations must
reach that member and outlast switchovers, and tickets and delta files must work between the releases.

CONTROL=1 runs this release everywhere.
"""
import os

from command_rig import at, commit, do, nowhere, run, value
from faults import CONTROL
from group_rig import Pair
from previous import PREVIOUS
from rig import TMP, Node, finish, until
from ship_rig import follow, issue, set_slice

OLD = [] if CONTROL else [PREVIOUS]


def carry(maker, ship):
    commit(maker, "PUT", "own/1", cargo := os.urandom(8))
    do("delta", "ticket", at(ship), f"{TMP}/ticket")
    do("delta", "make", at(maker), f"{TMP}/ticket", f"{TMP}/delta", "--for", ship.name)
    do("delta", "apply", at(ship), f"{TMP}/delta")
    assert until(lambda: value(ship, "own/1") == cargo, 20)


def switch(old, new):
    assert until(lambda: run("switchover", at(old), "--to", new.name)[0] == 0, 30, 0.5)


old, new = Node("m1"), Node("m2")
old.program = new.program = OLD
pair = Pair(nodes=[old.init(), new])
set_slice(old, "aurora", "own/", "payroll/")
new.stop()
new.program = []
new.start()
assert pair.whole()
switch(old, new)
for name in "first", "second":
    set_slice(new, "aurora", "own/", f"{name}/")
    do("token", "revoke", name, "--address", at(new))
old_ship, new_ship = Node("old-ship"), Node("new-ship")
old_ship.program = OLD
do("backup", at(new), f"{TMP}/seed", "--slice", "aurora")
for ship in old_ship, new_ship:
    assert ship.tool("restore", "--from", f"{TMP}/seed")[0] == 0
    carry(new, follow(ship, nowhere(), issue(new, ship.name, "aurora")))
switch(new, old)
carry(old, new_ship)
on_old = old.call("SLICE", "GET", "aurora"), old.call("TOKEN", "LIST").count(b'"revoked"')
set_slice(old, "aurora", "third/")
switch(old, new)
on_new = new.call("SLICE", "GET", "aurora")
finish(
    b"second/" in on_old[0] and on_old[1] == 2 and b"third/" in on_new, f"{on_old} on 0.5.0; then {on_new}"
)
