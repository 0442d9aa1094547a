"""A pair's primary is killed under commits with IDs, and the standby takes over. Each client's last commits,
answered or not, are resent. One that the standby has must get its first version.
CONTROL=1 restarts the primary instead.
"""
import itertools
import threading
import time

from faults import CONTROL
from group_rig import Pair, takeover
from rig import Client, finish

pair = Pair()
p, standby = pair.members
sent = {}


def commit(name):
    return ["COMMIT", "ID", name, "SINCE", 1, "IFABSENT", name, "PUT", name, "v"]


def write(writer):
    client = Client(p.port)
    try:
        for number in itertools.count():
            name = f"{writer}-{number}"
            sent[name] = None
            sent[name] = client(*commit(name))
    except OSError:
        pass


writers = [threading.Thread(target=write, args=[n]) for n in range(16)]
[writer.start() for writer in writers]
time.sleep(3)
p.kill()
[writer.join() for writer in writers]
assert p.start() if CONTROL else takeover(standby)[0] == 0
client = Client(pair.primary().port)
again = {name: client(*commit(name)) for name in list(sent)[-2000:]}
wrong = [
    name for name, reply in again.items() if not isinstance(reply, int) or sent[name] not in (None, reply)
]
finish(len(again) > 16 and not wrong, f"{len(wrong)} of {len(again)} resends got another answer")
