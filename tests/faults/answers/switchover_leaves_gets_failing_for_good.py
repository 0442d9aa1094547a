"""redis-py clients, set up with master_for as docs/group.md shows, send GETs to a pair. An operator runs
`switchover`.

There is no fault. The old primary closes its clients, and they at once ask a member, which still names it. So
they connect to what is now a standby. It answers GET with ERR, after which redis-py keeps the connection, and
no member ever closes it.

Ten seconds later every client's GET must work.
CONTROL=1 leaves the switchover out.
"""
import os
import threading
import time

import redis
from group_rig import Pair, command
from rig import finish

pair = Pair(round_trip=0.01)
pair.primary().call("SET", "slot/12", "TW-1")
last = {}


def keep_reading(number):
    options = {"socket_timeout": 2}
    members = [("127.0.0.1", member.port) for member in pair.members]
    primary = redis.Sentinel(members, sentinel_kwargs=options, **options).master_for("north")
    while True:
        try:
            last[number] = primary.get("slot/12")
        except redis.RedisError as error:
            last[number] = str(error)[:46]
        time.sleep(0.002)


for number in range(8):
    threading.Thread(target=keep_reading, args=[number], daemon=True).start()
time.sleep(1)
if not os.environ.get("CONTROL"):
    assert command("switchover", f"127.0.0.1:{pair.primary().port}")[0] == 0
assert pair.whole()
time.sleep(10)
failing = [reply for reply in last.values() if reply != b"TW-1"]
finish(not failing, f"10 s later, GET still fails for {len(failing)} of 8 clients {failing[:1]}")
