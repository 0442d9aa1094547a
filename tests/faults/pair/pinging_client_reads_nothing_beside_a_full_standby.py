"""A pair's standby has a full disk, so one commit of a node-redis client gets TIMEOUT and stays in the log.
The client has the settings of docs/group.md, and then reads another key every 3 s. The primary goes on
serving reads, so some must succeed. CONTROL=1 leaves `pingInterval` out, with the `socketTimeout` that
needs it.
"""
import os
import subprocess
import time

from faults import CONTROL, own_mounts

own_mounts()
from pair_rig import Site, fill
from rig import finish, until

CLIENT = r"""
const [port, pings] = process.argv.slice(1).map(Number);
const noise = require("crypto").randomBytes;
const lines = require("readline").createInterface({ input: process.stdin });
const options = pings ? { pingInterval: 500, socket: { socketTimeout: 2000 } } : {};
(async () => {
  const client = require("redis").createSentinel({ name: "north", nodeClientOptions: options,
    sentinelRootNodes: [{ host: "127.0.0.1", port }], sentinelClientOptions: options });
  const requests = lines[Symbol.asyncIterator]();
  await client.on("error", () => {}).connect();
  for await (const line of requests) {
    const request = line == "write" ? ["SET", "big", noise(300000)] : ["GET", "other"];
    console.log(await client.sendCommand(false, request).catch((error) => error.message.slice(0, 40)));
  }
})();
"""
site = Site(on_disks=(2,))
site.first.call("SET", "other", "there")
modules = os.path.abspath("tests/clients/node_modules")
node = subprocess.Popen(
    ["node", "-e", CLIENT, str(site.first.port), str(int(not CONTROL))],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    env=os.environ | {"NODE_PATH": modules},
)


def ask(what):
    print(what, file=node.stdin, flush=True)
    return node.stdout.readline().strip()


assert ask("read") == "there"
while True:
    free = fill(site.standby.disk)
    error = until(lambda: (reply := ask("write")) != "OK" and reply, 60, 0)
    if error.startswith("TIMEOUT"):
        break
    free()  # the primary had already heard of the lack, and logged nothing
    assert until(lambda: ask("write") == "OK", 30)
answers = []
for _ in range(10):
    answers.append(ask("read"))
    if answers[-1] == "there":
        break
    time.sleep(3)
print(error, answers, "another connection reads:", site.first.call("GET", "other"), sep="\n")
node.kill()
finish("there" in answers, f"of {len(answers)} reads, the last gave {answers[-1]}")
