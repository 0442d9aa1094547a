"""A pair's lost member is replaced, after 500,000 commits with IDs, which are 8 MB. The newcomer is killed
whenever it has received 3 MB. It must catch up with less than three times the IDs, and then answer every
resend as the primary did.

With CONTROL=1 it is never killed.
"""
import threading

import rig
from faults import CONTROL, read
from pair_rig import must
from survivor_rig import primary_alone, received_mb

COMMITS, MEGABYTES = 500_000, 8

pair, _ = primary_alone(0, megabits=8)
primary, newcomer = pair.members
since = read(primary, "cargo", 20)[0]


def send(node, numbers):
    client = rig.Client(node.port, 120)
    requests = "".join(f"COMMIT ID {n} SINCE {since} PUT cargo {n}\r\n" for n in numbers).encode()
    threading.Thread(target=client.sock.sendall, args=[requests], daemon=True).start()
    return [client.reply() for _ in numbers]


def serves():
    return newcomer.status().get("ready")


versions, received, lives = send(primary, range(COMMITS)), 0, 0
assert all(isinstance(version, int) for version in versions)
while received < 3 * MEGABYTES:
    newcomer.start()
    assert rig.until(lambda: serves() or (received_mb(newcomer) > 3 and not CONTROL), 120)
    received, lives = received + received_mb(newcomer), lives + 1
    if serves():
        break
    newcomer.kill()
figure = f"in {lives} runs the newcomer received {received:.0f} MB for {MEGABYTES} MB of IDs"
must(serves(), figure + ", and still lacks some")
pair.lead_from(newcomer)
rig.finish(send(newcomer, range(0, COMMITS, 7)) == versions[::7], figure)
