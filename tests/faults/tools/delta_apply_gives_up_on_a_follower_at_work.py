"""A sound follower takes longer than `--timeout` to apply a delta file, as it must for a delta of 40 GB with
the default of a minute. Here the file has 600 MB and the limit is 1 s. The node answers throughout, so the
command must wait and exit 0.
CONTROL=1 keeps the default.
"""
import os
import time

from command_rig import at, background, commit, do, nowhere
from faults import CONTROL
from rig import TMP, Node, finish

primary = Node("primary").init().primary("--cache-mb", 64)
ship = Node("ship").follower(primary.addr)
assert ship.reaches(commit(primary, "PUT", "cargo", 1), 30)
ship.stop(), ship.follower(nowhere(), "--cache-mb", 16).reaches(1, 30)
for megabyte in range(600):
    text = os.urandom(100_000).hex()
    records = [("PUT", f"k{megabyte:04}{n:04}", text[200 * n : 200 * n + 200] * 5) for n in range(1000)]
    version = commit(primary, *[word for record in records for word in record])
do("delta", "ticket", at(ship), f"{TMP}/ticket"), do(
    "delta", "make", at(primary), f"{TMP}/ticket", f"{TMP}/delta"
)
command = background(
    "apply", "delta", "apply", at(ship), f"{TMP}/delta", *["--timeout", "1s"] * (not CONTROL)
)
longest = 0
while command.proc.poll() is None:
    began = time.time()
    ship.call("READ", "cargo")
    longest = max(longest, time.time() - began)
    time.sleep(0.05)
applied, code = ship.reaches(version, 60), command.proc.poll()
finish(
    code == 0,
    f"exit {code}; applied: {applied}; its slowest read took {longest:.2f} s; {command.tail(1)[-150:]}",
)
