"""Each member of a pair in turn loses power under load, and is compacted. Nothing is damaged, so `compact`
must not exit 3, "damaged data". HOW=kill or HOW=stop ends them in that way.
CONTROL=1 stops them cleanly, with no load.
"""
import os
import threading
import time

from faults import CONTROL, own_mounts

own_mounts()
from pair_rig import Site
from rig import finish

how = "stop" if CONTROL else os.environ.get("HOW", "power")
site, results = Site(on_disks=[1, 2], disk_mb=200), []


def load():
    while True:
        for member in site.members:
            while isinstance(member.call("COMMIT", "PUT", "position", os.urandom(100), timeout=2), int):
                pass
        time.sleep(0.05)


for _ in range(0 if CONTROL else 3):
    threading.Thread(target=load, daemon=True).start()
for turn in range(10):
    time.sleep(1)
    member = site.primary() if turn % 2 else site.standbys()[0]
    {"stop": member.stop, "kill": member.kill, "power": lambda: member.disk.power_loss(member)}[how]()
    results.append(member.tool("compact"))
    member.start()
    assert site.whole(60)
said = next((said for code, said in results if code), "")
finish(all(code != 3 for code, _ in results), f"compact exits {[code for code, _ in results]}: {said}")
