"""A ship's slice gains `booking/` while the primary is idle. Only then is examples/clients/local_index.py
started on board, with a new file. One more booking is made.

The index must come to hold that booking, if need be after two restarts. Needs redis-py. CONTROL=1 makes an
unrelated commit before the index starts.
"""
import os
import sqlite3
import subprocess
import sys

from rig import TMP, Node, finish, until

p = Node("p").init().primary()
version = p.call("COMMIT", "PUT", "booking/1", '{"status":"booked"}')
assert p.call("SLICE", "SET", "aurora", "PREFIX", "own/") == b"OK"
open(f"{TMP}/join.token", "wb").write(p.call("TOKEN", "ISSUE", "aurora", "SLICE", "aurora"))
ship = Node("ship")
ship.relays = False
assert ship.follower(p.addr).reaches(version, 30)
assert p.call("SLICE", "SET", "aurora", "PREFIX", "own/", "PREFIX", "booking/") == b"OK"
assert until(lambda: isinstance(ship.call("READ", "booking/1"), list), 30)
if os.environ.get("CONTROL"):
    assert ship.reaches(p.call("COMMIT", "PUT", "own/1", "cargo"), 30)


def start():
    words = [sys.executable, "examples/clients/local_index.py", f"127.0.0.1:{ship.port}", f"{TMP}/index"]
    return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def rows():
    return sqlite3.connect(f"{TMP}/index").execute("SELECT count(*) FROM bookings").fetchall()[0][0]


index, deaths = start(), []
assert index.stdout.readline().startswith("Indexed") and rows() == 1
assert ship.reaches(p.call("COMMIT", "PUT", "booking/2", '{"status":"booked"}'), 30)
while len(deaths) < 3 and until(lambda: rows() == 2 or index.poll() is not None, 15) and rows() < 2:
    deaths.append(index.stderr.read().splitlines()[-1:])
    index = start()
index.kill()
finish(rows() == 2, f"the index has {rows()} of 2 bookings, and died {len(deaths)} times: {deaths[-1:]}")
