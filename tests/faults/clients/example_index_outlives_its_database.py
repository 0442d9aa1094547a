"""A depot's follower is given a new database, whose versions begin again. The manual's local_index.py keeps
running, and must not go on from its old version. CONTROL=1 keeps the database.
"""
import os
import shutil
import sqlite3
import subprocess
import sys
import time

from rig import TMP, Node, finish, until


def book(key, status):
    assert isinstance(version := primary.call("COMMIT", "PUT", key, '{"status":"%s"}' % status), int)
    return version


def indexed():
    try:
        return {
            key.decode(): status
            for key, status in sqlite3.connect(f"{TMP}/index").execute("SELECT * FROM bookings")
        }
    except sqlite3.OperationalError:
        return {}


primary = Node("old").init().primary()
depot = Node("depot").follower(primary.addr)
index = subprocess.Popen(
    [sys.executable, "-B", "examples/clients/local_index.py", f"127.0.0.1:{depot.port}", f"{TMP}/index"]
)
for number in range(50):
    book(f"booking/{number}", "booked")
assert until(lambda: len(indexed()) == 50, 30)
if os.environ.get("CONTROL") != "1":
    depot.stop(), primary.stop(), shutil.rmtree(depot.dir), shutil.rmtree(depot.state)
    primary = Node("new").init().primary()
    primary.call(
        "COMMIT", *[word for n in range(50) for word in ("PUT", f"booking/{n}", '{"status":"booked"}')]
    )
    depot.follower(primary.addr)
assert depot.reaches(book("booking/1", "cancelled"), 30)
time.sleep(5)
for number in range(60):
    primary.call("COMMIT", "PUT", f"other/{number}", "x")
book("booking/last", "booked")
until(lambda: "booking/last" in indexed() or index.poll() is not None, 30)
stopped, status = index.poll(), indexed().get("booking/1")
index.kill()
finish(status == "cancelled" and stopped is None, f"the index says {status} of a cancelled booking")
