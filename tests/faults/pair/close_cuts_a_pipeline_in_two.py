"""A pair's standby has a disk that hangs for some seconds. Eight node-redis clients
each get TIMEOUT for an INCR and for a GET. The disk comes back, and they send pipelines of
APPENDs, each to a new key, from a program that computes for 20 ms in each turn of its event loop.
No APPEND may be made twice. CONTROL=1 leaves out the GET.
"""
# Needs idle cores
import os
import subprocess

from faults import CONTROL, own_mounts

own_mounts()
from pair_rig import Site
from rig import finish

CLIENT = r"""
const [port, reads, busy] = process.argv.slice(1).map(Number);
const lines = require("readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const code = (error) => error.message.slice(0, 20);
(async () => {
  const clients = await Promise.all([...Array(8)].map(() => require("redis").createSentinel({
    name: "north", sentinelRootNodes: [{ host: "127.0.0.1", port }],
  }).on("error", () => {}).connect()));
  console.log("connected");
  await lines.next();
  const first = await Promise.all(clients.map(async (client, n) =>
    [await client.incr(`count/${n}`).catch(code), reads && await client.get(`count/${n}`).catch(code)]));
  console.log(JSON.stringify([...new Set(first.flat())]));
  await lines.next();
  setInterval(() => { for (const end = Date.now() + busy; Date.now() < end; ); }, 1);
  const end = Date.now() + 3000, errors = [];
  await Promise.all(clients.map(async (client, n) => {
    for (let key = 0; Date.now() < end; ) {
      const pipeline = client.multi();
      for (let i = 0; i < 40; ++i) pipeline.append(`log/${n}/${key++}`, "x".repeat(10000));
      await pipeline.execAsPipeline().catch((error) => errors.push(code(error)));
    }
  }));
  console.log(JSON.stringify(errors));
  process.exit(0);
})();
"""
site = Site(on_disks=(2,), disk_mb=300)
node = subprocess.Popen(
    ["node", "-e", CLIENT, str(site.first.port), str(int(not CONTROL)), "20"],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    env=os.environ | {"NODE_PATH": os.path.abspath("tests/clients/node_modules")},
)


def go_on():
    print(file=node.stdin, flush=True)
    return node.stdout.readline().strip()


node.stdout.readline()
with site.standby.disk.frozen():
    first = go_on()
site.goes_on(site.first)
errors = go_on()
keys = site.first.call("KEYS", "log/*")
twice = [key for key in keys if site.first.call("STRLEN", key) != 10000]
finish(
    bool(keys) and not twice,
    f"{len(twice)} of {len(keys)} APPENDs, of {len({key.split(b'/')[1] for key in twice})} clients, were made"
    f" twice; the pipelines' errors were {errors}, and the first replies {first}",
)
