"""A single primary feeds a standby while a ship is at sea. With the standby down, it restarts as one of a
pair. The ship is back while commits are sent, and the primary dies. The standby starts as a member, and is
told to take over. Nothing may be lost. CONTROL=1 leaves the ship at sea.
"""
from faults import CONTROL
from pair_rig import Ledger, Site, follow, start_as_member
from rig import Node

ledger, primary = Ledger(), Node("m1").init().primary()
ship, standby = follow(Node("ship"), primary), Node("m2")
assert ship.reaches(ledger.commit(primary), 20)
ship.stop()
assert follow(standby, primary).reaches(ledger.commit(primary), 20)
primary.stop(), standby.stop()
start_as_member(primary, [primary, standby])
if not CONTROL:
    ship.start()
ledger.offer(primary)
ship.stop(), primary.kill()
ledger.take_over(start_as_member(standby, [primary, standby]), may_refuse=True)
standby.kill()
Site(nodes=[primary, standby], ledger=ledger).finish()
