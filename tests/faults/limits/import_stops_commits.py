"""Keys are imported all over a database that is far larger than its cache, on a disk of 3,000 reads a second.

Meanwhile a client commits to a few keys that stay in the cache. Those commits must go on, on one primary and
on a group's, and the import must be whole. CONTROL=1 has that client read cold keys instead of the import.
"""
# Needs idle cores
from faults import CONTROL, own_mounts, sh

own_mounts()
import json
import os
import random
import time

from group_rig import Group, command
from rig import TMP, Node, finish
from scale_rig import Load, fill, slow_down

KEYS, NEW, CACHE = 600_000, 24_000, ("--cache-mb", 48)
sh("mount", "-t", "tmpfs", "memory", TMP)  # so that no other disk is slow
new = {f"key/{i:08}/note": f"{i:x}" * 4 for i in random.sample(range(KEYS), NEW)}
with open(f"{TMP}/new.jsonl", "w") as file:
    file.writelines(json.dumps({"key": key, "value": value}) + "\n" for key, value in new.items())


def cold_primary(name):
    os.mkdir(f"{TMP}/{name}.disk")
    node = Node(name, f"{TMP}/{name}.disk")
    node.state = f"{TMP}/{name}.state"
    fill(node.init().primary(*CACHE), range(KEYS), lambda i: (f"key/{i:08}", os.urandom(200)))
    node.stop()
    slow_down(f"{TMP}/{name}.disk", node)
    return node


def import_beside_a_load(node):
    """Returns whether the load went on, and the figures."""
    load = Load(node, lambda n: ("COMMIT", "PUT", f"hot/{n % 200}", n), 1000, 50)
    time.sleep(2)
    load.longest_wait()
    began, before = time.time(), load.count
    if CONTROL:
        node.call("READ", *new, timeout=120)
    else:
        address, state = f"127.0.0.1:{node.port}", f"{TMP}/import.state"
        code, words = command("import", address, f"{TMP}/new.jsonl", "--state-dir", state, timeout=200)
        assert code == 0, words
    took, count = time.time() - began, load.count - before
    load.stop()
    wait, some = load.longest_wait(), random.sample(list(new), 500)
    assert CONTROL or node.call("READ", *some)[2] == [new[key].encode() for key in some]
    right = count > 400 * took and wait < took / 4 and not load.refused
    return right, f"{node.name}: {count / took:.0f} of 1,000 commits/s for {took:.1f} s, longest {wait:.2f} s"


lone = cold_primary("lone")
outcomes = [import_beside_a_load(lone.primary(*CACHE))]
lone.stop()
founder = cold_primary("m1")
group = Group(size=1, founder=founder, options=CACHE)
for name in ("m2", "m3"):
    group.enlist(Node(name))
assert group.whole(200)
group.lead_from(founder)
outcomes.append(import_beside_a_load(founder))
finish(all(right for right, _ in outcomes), "; ".join(figures for _, figures in outcomes))
