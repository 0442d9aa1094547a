"""A ship of this release follows two regions with `tidemark followers`, under a shared `max-rate` and a pace,
as in the manual. Its sources still run 0.5.0, as they do in the documented order of an upgrade. One region
has 600 kB to fetch, and the other a light, uneven load. There is no fault.

The first region must load before it has received twice its size.
CONTROL=1 runs this release on the sources.
"""
import atexit
import json
import os
import random
import subprocess
import time
from pathlib import Path

from faults import CONTROL, put
from previous import PREVIOUS
from rig import BIN, TMP, Client, Node, finish, free_port

SIZE = 600_000
config, ports = f'max-rate = "256kbit"\npace = "10s"\ncache-mb = 64\nstate-dir = "{TMP}/ship.state"\n', []
north, south = Node("north"), Node("south")
for region in north, south:
    region.program = [] if CONTROL else [PREVIOUS]
    region.init().primary("--cache-mb", 32)
    ports.append(free_port())
    config += (
        f'[[follower]]\ndir = "{TMP}/ship-{region.name}"\nlisten = "127.0.0.1:{ports[-1]}"\n'
        f'primary = ["{region.addr}"]\ntoken-file = "{region.dir}/join.token"\n'
    )
cargo = [word for n in range(SIZE // 1000) for word in ("PUT", f"cargo/{n}", os.urandom(1000))]
version = north.call("COMMIT", *cargo)
time.sleep(1)
Path(f"{TMP}/followers.toml").write_text(config)
with open(f"{TMP}/ship.log", "w") as log:
    ship = subprocess.Popen([BIN, "followers", "--config", f"{TMP}/followers.toml"], stderr=log)
atexit.register(ship.terminate)
time.sleep(3)

sizes, began, status = random.Random(1), time.time(), {"version": 0, "fleet_bytes_received": 0}
while status["version"] < version and status["fleet_bytes_received"] < 2 * SIZE and time.time() - began < 200:
    put(south, f"event/{time.time()}", os.urandom(sizes.choice([100, 100, 100, 20_000])))
    time.sleep(1)
    status = json.loads(Client(ports[0])("STATUS"))
links = Path(f"{TMP}/ship.log").read_text().count("lost the source")
finish(
    status["version"] >= version,
    f"after {time.time() - began:.0f} s it is {status['state']},"
    f" has received {status['fleet_bytes_received']} bytes"
    f" for {SIZE}, and holds {status['transfer']['bytes_done']} of a transfer;"
    f" the ship dropped {links} links",
)
