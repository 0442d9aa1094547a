"""Two standbys cannot dial each other, although both reach the primary. So no takeover is possible.

Their status and metrics must say so until it is mended. CONTROL=1 does not cut them apart.
"""
import urllib.request

from faults import CONTROL
from fronts import front
from group_rig import Group, command
from rig import Node, finish, free_port, until

group, barred, pages = Group(size=0), {}, {}
for node in (Node("m1").init(), Node("m2"), Node("m3")):
    proxy = front(admit=lambda request, node=node: request.split()[1].decode() != barred.get(node))
    pages[node] = f"127.0.0.1:{free_port()}"
    group.enlist(node, "--proxy", proxy, "--http", pages[node])
assert group.whole()
one, other = group.standbys()


def warnings():
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f"http://{pages[one]}/metrics"
    )
    return [
        f"cannot dial {other.name}" in command("status", f"127.0.0.1:{one.port}")[1],
        f'out_of_reach{{group="north",member="{other.name}"}} 1' in metrics.read().decode(),
        other.status()["group"].get("out_of_reach") == [one.name],
    ]


if not CONTROL:
    barred.update({one: other.addr, other: one.addr})
    if not until(lambda: all(warnings()), 20, 0.2):
        finish(False, f"in words, as a metric and in JSON: {warnings()}")
    barred.clear()
finish(until(lambda: not any(warnings()), 20, 0.2), f"once mended: {warnings()}")
