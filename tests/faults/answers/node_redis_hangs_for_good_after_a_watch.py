"""A node-redis program, set up as docs/group.md shows, books slots with WATCH, and one slot is already taken.

It then leaves `client.use` with the watch still on, as it also does if a request between WATCH and EXEC fails
in a takeover. node-redis sends RESET to clean the connection, and hands that out again only if RESET
succeeds.

Its later calls must be answered, as they are by Redis with Sentinel.
CONTROL=1 books only free slots.
"""
import os

from node_clients import Program
from group_rig import Pair
from rig import finish

BOOK = """
    if (word === "ping") return client.ping();
    return client.use(async (own) => {
      await own.watch(word);
      if ((await own.get(word)) !== null) return "taken";
      await own.multi().set(word, "TW-1").exec();
      return "booked";
    });"""

pair = Pair()
program = Program("node-redis", [member.port for member in pair.members], BOOK)
assert program("slot/1") == "booked"
second = program("slot/2" if os.environ.get("CONTROL") else "slot/1")
later = program("ping", 40)
finish(
    later == "PONG",
    f"a later PING got {later or 'no answer in 40 s'}; the second booking got {second[:60]!r}",
)
