"""Each record has a card number of its own. All are deleted, and none may stay in the headers' dictionaries.
CONTROL=1 stores no numbers.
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
    secret = "" if CONTROL else f"card-{chance.randrange(10**12):012}"
    return f'{{"from":"{chance.choice(ports)}","to":"{chance.choice(ports)}","note":"{secret}"}}'


for first in range(0, 20_000, 1000):
    client("MSET", *[word for n in range(first, first + 1000) for word in (f"ship/{n:06}", record())])
node.stop()
assert isinstance(node.start().call("COMMIT", "DELRANGE", "", ""), int)
node.stop()
headers = b"".join(open(path, "rb").read() for path in glob.glob(os.path.join(node.dir, "header.*")))
assert headers
found = set(re.findall(rb"card-\d{12}", headers))
finish(not found, f"with all data deleted, the headers hold {len(found)} card numbers: {sorted(found)[:3]}")
