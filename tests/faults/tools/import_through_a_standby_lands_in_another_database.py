"""Two offices stand by for each other. The north's primary runs on one machine, with the default `--listen`,
which is on loopback. The other machine has the north's standby, and the south's primary, also with the
default. There an operator imports the north's tariffs and revokes a north token, giving the standby's
address.

The commands must reach the north or fail, and must not change the south. A member that refuses to start with
such an address is right too.
CONTROL=1 gives the south another port.
"""
import json
import os
import subprocess

from command_rig import at, run, set_all, values
from faults import CONTROL, sh
from rig import BIN, TMP, Node, finish, until

DEFAULT_PORT = 7379

south = Node("south").init()
if not CONTROL:
    south.port = DEFAULT_PORT
south.primary("--cache-mb", 64)
set_all(south, "tariff/", 100, "south")
assert run("token", "issue", "aurora", "--address", at(south), "--output", f"{TMP}/aurora.token")[0] == 0

machine = Node("machine")  # a network of its own
machine.proc = subprocess.Popen(["unshare", "--net", "sleep", "600"])
network = f"/proc/{machine.proc.pid}/ns/net"
assert until(lambda: os.readlink(network) != os.readlink("/proc/self/ns/net"), 10)
there = ["nsenter", f"--net={network}"]
sh(*"ip link add near type veth peer name far netns".split(), machine.proc.pid)
for where, link, host in (([], "near", "10.78.0.2"), (there, "far", "10.78.0.1")):
    sh(*where, "ip", "address", "add", f"{host}/24", "dev", link)
    for each in (link, "lo"):
        sh(*where, "ip", "link", "set", each, "up")

primary, standby = Node("hq1").init(), Node("hq2")
primary.program, primary.port, primary.addr = [*there, BIN], DEFAULT_PORT, "10.78.0.1:7380"
standby.addr = f"10.78.0.2:{standby.fleet}"
for member in (primary, standby):
    member.args = [
        "primary",
        "--group",
        "north",
        "--members",
        f"{primary.addr},{standby.addr}",
        "--cache-mb",
        64,
    ]
    member.args += ["--key-file", f"{TMP}/primary.key"]
    member.start(wait=0)
assert until(lambda: standby.proc.poll() == 2 or standby.status().get("state") == "in_step", 60)
if standby.proc.poll() == 2:
    finish(True, f"the member refuses to start: {standby.tail(1)}")

with open(f"{TMP}/north.jsonl", "w") as file:
    file.writelines(json.dumps({"key": f"tariff/{n:04}", "value": "north"}) + "\n" for n in range(100))
imported = run("import", at(standby), file.name, "--state-dir", f"{TMP}/notes")[0]
revoked = run("token", "revoke", "aurora", "--address", at(standby))[0]
kept = values(south, "tariff/").count("south")
(state,) = (token["state"] for token in json.loads(south.call("TOKEN", "LIST")) if token["name"] == "aurora")
finish(
    kept == 100 and state == "valid",
    f"import exits {imported}; the north has {len(values(standby, 'tariff/'))} of its 100 records,"
    " and the south keeps"
    f" {kept} of its own 100. revoke exits {revoked}, and the south's token of that name is {state}",
)
