"""An import loses its link, gives up, and is finished with --resume once the link is back. The last record of
each key must win.

The input is a sorted dump followed by corrections to every tenth key, piped in at a modest rate. The link is
cut for about 8 s with a firewall rule, in a network namespace of the script's own (so it needs root, unshare
and nft). The commits that the first run had written to its socket are still delivered by the kernel, after
the second run is done.

CONTROL=1 waits for the first run's connection to drain before it resumes.
"""
import os
import sys

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"})
import subprocess
import time

from rig import BIN, TMP, Node, finish, until

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
KEYS, BLOCK = 60_000, 1 << 20


def line(n, word):
    return b'{"key":"ship/%06d","value":"%s %s"}\n' % (n, word, b"." * 80)


data = b"".join(
    [line(n, b"first") for n in range(KEYS)] + [line(n, b"corrected") for n in range(0, KEYS, 10)]
)

primary = Node("primary").init().primary()
command = [BIN, "import", f"127.0.0.1:{primary.port}", "-", "--state-dir", f"{TMP}/notes", "--timeout", "3s"]


def stale():
    records = primary.call("RANGE", "", "", "LIMIT", KEYS)[2]
    assert len(records) == 2 * KEYS
    return sum(not value.startswith(b"corrected") for value in records[1::20])


first = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0)
for block in range(3):
    first.stdin.write(data[block * BLOCK : (block + 1) * BLOCK])
    time.sleep(0.7)
subprocess.run(
    ["nft", "-f", "-"],
    check=True,
    text=True,
    input=f"""table ip cut {{ chain input {{
    type filter hook input priority 0;
    tcp dport {primary.port} drop; tcp sport {primary.port} drop; }}; }}""",
)
cut = time.time()
try:
    first.stdin.write(data[3 * BLOCK :])
    first.stdin.close()
except BrokenPipeError:
    pass
print("first run: exit", first.wait())
time.sleep(max(0, cut + 8 - time.time()))
subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
if os.environ.get("CONTROL"):
    time.sleep(22)

second = subprocess.run([*command, "--resume"], input=data)
assert second.returncode == 0
version, at_once = primary.call("VERSION")[0], stale()
until(lambda: primary.call("VERSION")[0] > version, 22, 0.5)
time.sleep(1)
later = stale()
finish(
    at_once == later == 0,
    (
        f"--resume exited 0 at version {version} with {at_once} corrections missing; with no command running,"
        f" the primary then went to version {primary.call('VERSION')[0]}, and {later} of"
        f" {KEYS // 10} corrections are undone"
    ),
)
