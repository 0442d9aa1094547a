"""An export to a pipe whose reader pauses for 40 s must still deliver every record. All settings are the
defaults.

Four exports run side by side, because the kernel's socket buffers sometimes hide the pause from the node.
CONTROL=1 pauses for 10 s instead.
"""
import os
import subprocess
import time

from rig import BIN, Client, Node, finish

KEYS, EXPORTS = 4000, 4
primary = Node("primary").init().primary()
client = Client(primary.port)
for batch in range(0, KEYS, 100):
    client(
        "MSET", *[word for n in range(batch, batch + 100) for word in (b"ship/%06d" % n, b"%06d " % n * 1500)]
    )

exports = [
    subprocess.Popen(
        [BIN, "export", f"127.0.0.1:{primary.port}"], stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    for _ in range(EXPORTS)
]
pause = 10 if os.environ.get("CONTROL") else 40
time.sleep(pause)
results = [
    (out.count(b"\n"), export.returncode, said.decode().strip().splitlines()[-1])
    for export in exports
    for out, said in [export.communicate()]
]
failed = [result for result in results if result[:2] != (KEYS, 0)]
finish(
    not failed,
    f"after a pause of {pause} s, {len(failed)} of {EXPORTS} exports failed"
    + (": {} of {total} records, exit {}, {}".format(*failed[0], total=KEYS) if failed else ""),
)
