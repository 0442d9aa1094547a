"""A redis-py client, made by the code in docs/group.md, reads through four switchovers. The member that it
asks first is 100 ms away, and so names the old primary once more.

No read may be answered by a standby. CONTROL=1 leaves the switchovers out.
"""
import os
import re
import threading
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


code = re.search(r"```python\n(def require_primary.*?)```", open("docs/group.md").read(), re.S)[1]
members = [("127.0.0.1", member.port) for member in group.members]
manual = {"redis": redis, "password": None}
switch_to(old)
exec(re.sub(r"members = .*", f"members = {members}", code), manual)
roles, enough = [], threading.Event()


def read():
    while not enough.wait(0.01):
        with suppress(redis.RedisError):
            # A primary that steps down refuses the read, so it was one at the INFO too.
            both = manual["primary"].pipeline(transaction=False).info().execute_command("READ", "container/7")
            roles.append(both.execute()[0]["role"])


def reads_again():
    before = len(roles)
    assert until(lambda: len(roles) > before + 5, 60)


reading = threading.Thread(target=read, daemon=True)
reading.start()
reads_again()
for heir in [] if os.environ.get("CONTROL") else [new, old] * 2:
    switch_to(heir)
    reads_again()
enough.set()
reading.join()
finish("standby" not in roles, f"{roles.count('standby')} of {len(roles)} reads were a standby's")
