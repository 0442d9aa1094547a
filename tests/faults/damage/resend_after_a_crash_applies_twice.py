"""The primary is killed under commits with IDs and no SINCE, and a follower below a relay is promoted. Each
client's last commits, answered or not, are resent. One that the follower has must get its first version.
CONTROL=1 restarts the primary instead.
"""
import itertools
import threading
import time

from faults import CONTROL, promote, put, read
from rig import Client, Node, finish

p = Node("p").init().primary("--sync-followers", 1)
relay = Node("relay").follower(p.addr)
heir = Node("heir").follower(p.addr, "--source", relay.addr)
assert heir.reaches(put(p, "k", "v"), 20)
sent = {}


def commit(name):
    return ["COMMIT", "ID", name, "IFABSENT", name, "PUT", name, "v"]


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
if not CONTROL:
    promoted = promote(heir)
    assert promoted[0] == 0, promoted
primary = p.start() if CONTROL else heir.primary()
read(primary, "k")
client = Client(primary.port)
again = {name: client(*commit(name)) for name in list(sent)[-2000:]}
wrong = [
    name for name, reply in again.items() if not isinstance(reply, int) or sent[name] not in (None, reply)
]
finish(len(again) > 16 and not wrong, f"{len(wrong)} of {len(again)} resends got another answer")
