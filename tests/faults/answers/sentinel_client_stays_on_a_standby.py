"""A redis-py client, set up with master_for as docs/group.md shows, only reads. An operator runs
`switchover`.

The member that the client asks first is at another site, 100 ms away. The old primary closes the client,
which asks that member, is told the old primary once more, and connects to what is by now a standby. Nothing
closes that connection, and no reply to a read makes redis-py look again.

Ten seconds later the client must be on the primary: each read sees the commit that was acknowledged before it
was sent, and GET works. The first switchover mostly shows it, and up to six are tried.
CONTROL=1 leaves them out.
"""
import os
import threading
import time
from contextlib import suppress

import redis
from group_rig import Pair, command
from harness.wiring import Wiring
from rig import finish, until

travel = Wiring._travel


async def travel_further_for_m1(self, sender, receiver, sent):
    far = sender and receiver and "m1" in (sender.name, receiver.name)
    await travel(self, sender, receiver, sent + (0.1 if far else 0))


Wiring._travel = travel_further_for_m1
group = Pair(size=3, round_trip=0)
far, old, new = group.members


def switch_to(member):
    words = ("switchover", f"127.0.0.1:{member.port}", "--to", member.name)
    assert until(lambda: command(*words)[0] == 0, 20) and group.whole()


def connect():
    options = {"socket_timeout": 2}
    members = [("127.0.0.1", member.port) for member in group.members]
    return redis.Sentinel(members, sentinel_kwargs=options, **options).master_for("north")


def read_for(seconds):
    end = time.time() + seconds
    while time.time() < end:
        with suppress(redis.RedisError):
            reader.execute_command("READ", "container/7")
        time.sleep(0.01)


switch_to(old)
time.sleep(1)
reader = connect()
read_for(0.5)
for heir in [] if os.environ.get("CONTROL") else [new, old] * 3:
    reading = threading.Thread(target=read_for, args=[3])
    reading.start()
    switch_to(heir)
    reading.join()
    if reader.info()["role"] == "standby":
        break
read_for(10)

writer, stale, refused = connect(), 0, []
for scan in range(1, 201):
    writer.execute_command("COMMIT", "PUT", "container/7", scan)
    stale += int(reader.execute_command("READ", "container/7")[2][0] or 0) != scan
for _ in range(20):
    try:
        reader.get("container/7")
    except redis.RedisError as error:
        refused.append(str(error)[:50])
finish(
    not stale and not refused,
    f"master_for is on a {reader.info()['role']}: {stale} of 200 reads missed an acknowledged commit,"
    f" and {len(refused)} of 20 GETs were refused {refused[:1]}",
)
