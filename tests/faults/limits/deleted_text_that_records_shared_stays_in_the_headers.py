"""Thousands of records name each of three customers. All are deleted, and after `tidemark compact` no name
may stay in the headers' dictionaries. CONTROL=1 stores no names.
"""
import glob
import os
import random
import re

from faults import CONTROL
from rig import Client, Node, finish

chance, node = random.Random(1), Node("hq").init().primary()
client = Client(node.port)
ports = [chance.randbytes(20).hex() for _ in range(40)]


def record():
    secret = "" if CONTROL else f"customer-{chance.randrange(3)}"
    return f'{{"from":"{chance.choice(ports)}","to":"{chance.choice(ports)}","note":"{secret}"}}'


for first in range(0, 20_000, 1000):
    client("MSET", *[word for n in range(first, first + 1000) for word in (f"ship/{n:06}", record())])
node.stop()
assert isinstance(node.start().call("COMMIT", "DELRANGE", "", ""), int)
node.stop()
assert node.tool("compact")[0] == 0
headers = b"".join(open(path, "rb").read() for path in glob.glob(os.path.join(node.dir, "header.*")))
assert headers
found = set(re.findall(rb"customer-\d", headers))
finish(not found, f"with all data deleted, the headers hold {len(found)} names: {sorted(found)[:3]}")
