"""An ioredis client of a healthy pair sends MULTI (unpipelined) and a first SET. The operator runs
`switchover`. The client then sends a second SET and EXEC. Both SETs or neither must be made. CONTROL=1
leaves out the switchover.
"""
import os
import subprocess
import time

from faults import CONTROL
from pair_rig import Site
from rig import finish

CLIENT = r"""
const ports = process.argv.slice(1).map(Number);
const lines = require("readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const code = (error) => error.message.slice(0, 24), say = (...words) => console.log(JSON.stringify(words));
(async () => {
  const sentinels = ports.map((port) => ({ host: "127.0.0.1", port }));
  const client = new (require("ioredis"))({ name: "north", sentinels }).on("error", () => {});
  say(await client.ping(), await client.multi({ pipeline: false }), await client.set("debit", 1));
  await lines.next();
  say(await client.set("credit", 1).catch(code), await client.exec().catch(code));
  process.exit(0);
})();
"""
site = Site()
node = subprocess.Popen(
    ["node", "-e", CLIENT, *(str(m.port) for m in site.members)],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    env=os.environ | {"NODE_PATH": os.path.abspath("tests/clients/node_modules")},
)
first = node.stdout.readline().strip()
if not CONTROL:
    site.hand_over(site.standby)
time.sleep(0.2)
print(file=node.stdin, flush=True)
second = node.stdout.readline().strip()
debit, credit = site.primary().call("MGET", "debit", "credit")
finish(debit == credit, f"debit is {debit} and credit {credit}, after the replies {first} {second}")
