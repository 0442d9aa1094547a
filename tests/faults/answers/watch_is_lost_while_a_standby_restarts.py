"""Two node-redis programs, set up as docs/group.md shows, book one slot with WATCH while a pair's standby
restarts.

Each sends WATCH and GET, and then MULTI, SET and EXEC if the slot is free. The primary stays the primary, and
no connection closes. It answers EXEC with READONLY and ends the watch. node-redis takes READONLY for a change
of primary, waits for one that works, and sends MULTI to EXEC again, now with no watch.

At most one of them may be told that it has the slot, and that one must have it. An error is right too.
CONTROL=1 leaves the standby running.
"""
import os
import time

from node_clients import Program
from group_rig import Pair
from rig import finish, until

BOOK = """
    return client.use(async (own) => {
      await own.watch("slot/12");
      console.log((await own.get("slot/12")) ?? "free");
      await hear();
      await own.multi().set("slot/12", word).exec();
      return "booked";
    });"""

pair = Pair()
primary, (standby,) = pair.primary(), pair.standbys()
customers = {name: Program("node-redis", [m.port for m in pair.members], BOOK) for name in ("TW-1", "TW-2")}
for name, program in customers.items():
    assert program(name) == "free"

if not os.environ.get("CONTROL"):
    standby.stop()
    until(lambda: str(primary.call("SET", "probe", 1, timeout=3)).startswith("READONLY"), 6)
for program in customers.values():
    program.send("go on")
if not os.environ.get("CONTROL"):
    time.sleep(1)
    standby.start()

told = {name: program.reply(40) for name, program in customers.items()}
assert pair.whole()
holder = (pair.primary().call("GET", "slot/12") or b"nobody").decode()
winners = [name for name, reply in told.items() if reply == "booked"]
finish(
    winners in ([], [holder]),
    f"{len(winners)} were told that they have the slot, and {holder} has it: {told}",
)
