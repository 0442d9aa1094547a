"""A pair's standby has a disk that hangs. An ioredis client gets TIMEOUT for an INCR and a GET. It then
sends MULTI (unpipelined) and a first SET. 2.5 s later the disk is back, and it sends a second SET and EXEC.
Both SETs or neither must be made. CONTROL=1 leaves out the GET.
"""
# Needs idle cores
import os
import subprocess
import time

from faults import CONTROL, own_mounts

own_mounts()
from pair_rig import Site
from rig import finish

CLIENT = r"""
const [port, reads] = process.argv.slice(1).map(Number);
const lines = require("readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const code = (error) => error.message.slice(0, 24), say = (...words) => console.log(JSON.stringify(words));
(async () => {
  const sentinels = [{ host: "127.0.0.1", port }];
  const client = new (require("ioredis"))({ name: "north", sentinels }).on("error", () => {});
  say(await client.ping());
  await lines.next();
  say(await client.incr("n").catch(code), reads && await client.get("n").catch(code),
      await client.multi({ pipeline: false }), await client.set("debit", 1));
  await lines.next();
  say(await client.set("credit", 1).catch(code), await client.exec().catch(code));
  process.exit(0);
})();
"""
site = Site(on_disks=(2,))
node = subprocess.Popen(
    ["node", "-e", CLIENT, str(site.first.port), str(int(not CONTROL))],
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
    time.sleep(2.5)
site.goes_on(site.first)
second = go_on()
debit, credit = site.first.call("MGET", "debit", "credit")
finish(debit == credit, f"debit is {debit} and credit {credit}, after the replies {first} {second}")
