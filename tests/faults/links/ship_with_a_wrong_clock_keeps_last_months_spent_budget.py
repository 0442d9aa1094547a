"""A ship spends its monthly budget, and is off for 35 days, in which its clock's battery dies. The budget is
for a calendar month, so back in touch with the primary it must take data again.
CONTROL=1 gives the ship the right time.
"""
import os

from command_rig import clock, commit
from faults import CONTROL
from rig import BIN, Node, finish, until

primary, ship = Node("primary").init().primary(), Node("ship")
assert ship.follower(primary.addr).reaches(commit(primary, "PUT", "cargo", 1), 30)
until(lambda: False, 4)  # it hears the date
assert ship.reaches(commit(primary, "PUT", "scan", os.urandom(10_000_000)), 30)
ship.stop(), primary.stop()
primary.program, ship.program = [*clock("+35d"), BIN], [*clock("+35d" if CONTROL else "-3000d"), BIN]
version = commit(primary.start(), "PUT", "cargo", 2)
reached = ship.follower(primary.addr, "--monthly-budget", "10MB").reaches(version, 40)
status = ship.status()
finish(reached, f"in the new month it counts {status['month_bytes']} bytes: {status['state_reason']}")
