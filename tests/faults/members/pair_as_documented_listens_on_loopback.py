"""Two machines have Debian's usual /etc/hosts, in which a machine's own name is 127.0.1.1. A primary that
listens on 0.0.0.0:7380 and its follower are made a pair with the lines of docs/pair.md and CHANGELOG.md,
which set `fleet-listen = "hq1:7380"`. The script takes its lines from docs/pair.md, so mending that page
mends it.

Commits must go on, or a member must refuse to start, or name the loopback address as the trouble.
CONTROL=1 gives each machine's own name its real address.
"""
from faults import CONTROL, own_mounts, sh

own_mounts()

import atexit
import json
import re
import subprocess
import time
from pathlib import Path

from rig import BIN, TMP, finish, until

ADDRESSES = {"hq1": "10.78.0.1", "hq2": "10.78.0.2"}
section = Path("docs/pair.md").read_text().split("## Make a single primary a pair")[1].split("\n## ")[0]
machines, running = {}, {}


def on(name, *words):
    return ["nsenter", "-t", str(machines[name].pid), "-n", "-m", *map(str, words)]


def start(name, *words):
    if name in running:
        running[name].terminate()
        running[name].wait()
    with open(f"{TMP}/{name}.log", "w") as log:
        running[name] = subprocess.Popen(
            on(name, BIN, *words, "--state-dir", f"{TMP}/{name}.state"), stderr=log
        )
    atexit.register(running[name].kill)


def status(name):
    done = subprocess.run(on(name, BIN, "status", "127.0.0.1:7379", "--json"), capture_output=True)
    return json.loads(done.stdout or "{}")


for name in ADDRESSES:
    machines[name] = subprocess.Popen(["unshare", "-n", "-m", "sleep", "400"])
    atexit.register(machines[name].kill)
    assert until(lambda: Path(f"/proc/{machines[name].pid}/comm").read_text() == "sleep\n", 10)
sh(
    "ip",
    "link",
    "add",
    "hq1",
    "netns",
    machines["hq1"].pid,
    "type",
    "veth",
    "peer",
    "hq2",
    "netns",
    machines["hq2"].pid,
)
for name, address in ADDRESSES.items():
    hosts = {**ADDRESSES, name: address if CONTROL else "127.0.1.1", "localhost": "127.0.0.1"}
    Path(f"{TMP}/{name}.hosts").write_text("".join(f"{value} {key}\n" for key, value in hosts.items()))
    sh(*on(name, "mount", "--bind", f"{TMP}/{name}.hosts", "/etc/hosts"))
    sh(
        *on(
            name, "sh", "-c", f"ip link set lo up; ip addr add {address}/24 dev {name}; ip link set {name} up"
        )
    )

sh(BIN, "init", f"{TMP}/hq1", "--state-dir", f"{TMP}/hq1.state")
start("hq1", "primary", f"{TMP}/hq1", "--fleet-listen", "0.0.0.0:7380")
following = ["--primary", "hq1:7380", "--token-file", f"{TMP}/hq1/join.token", "--listen", "127.0.0.1:7379"]
start("hq2", "follower", f"{TMP}/hq2", *following)
assert until(lambda: status("hq2").get("state") == "in_step", 30, 0.3)

for name, role in ("hq2", "standby"), ("hq1", "primary"):
    Path(f"{TMP}/{name}.toml").write_text(re.search(rf"```toml\n# On the {role}\n(.*?)```", section, re.S)[1])
    start(
        name,
        "primary",
        f"{TMP}/{name}",
        "--config",
        f"{TMP}/{name}.toml",
        "--key-file",
        f"{TMP}/hq1/primary.key",
    )
time.sleep(2)


def is_settled():
    said = status("hq1")
    refused = any(each.poll() == 2 for each in running.values())
    return (
        refused
        or said.get("state") == "serving"
        or re.search(r"loopback|127\.0\.1\.1", said.get("state_reason", ""))
    )


right = until(is_settled, 40, 0.5)
print(Path(f"{TMP}/hq1.log").read_text())
finish(right, f"the primary is {status('hq1').get('state')}: {status('hq1').get('state_reason')}")
