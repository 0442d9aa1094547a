"""node-redis and ioredis have the settings of docs/group.md, whose timeout is 2 s. Each sends one INCR, and
one in a transaction. The pair's primary stands still for 2.5 s, as at a live migration, and stays the
primary. No call may count twice, and the clients must work afterwards. CONTROL=1 leaves the stall out.
"""
import signal
import time

from faults import CONTROL
from node_clients import CONNECT, Program
from pair_rig import Site
from rig import finish, until

CALLS = {
    "alone": "return client.incr(word);",
    "multi": "return String(await client.multi().incr(word).exec());",
}
site = Site()
ports = [member.port for member in site.members]
clients = {f"{name}/{form}": Program(name, ports, call) for name in CONNECT for form, call in CALLS.items()}
assert not any(client("warm").startswith("error") for client in clients.values())
if not CONTROL:
    site.first.proc.send_signal(signal.SIGSTOP)
for key, client in clients.items():
    client.send(key)
time.sleep(2.5)
site.first.proc.send_signal(signal.SIGCONT)
replies = {key: client.reply() for key, client in clients.items()}
recovered = all(until(lambda: not client("warm").startswith("error"), 20) for client in clients.values())
counts = {key: int(site.primary().call("GET", key) or 0) for key in clients}
right = all(counts[key] == 1 or (counts[key] == 0 and replies[key].startswith("error")) for key in clients)
finish(right and recovered, f"the keys hold {counts} after the replies {replies}; recovered: {recovered}")
