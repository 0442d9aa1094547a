"""A follower's disk fills with a transfer of data that the primary then deletes. The newest version fits
easily, so the follower must reach it. Uses a tmpfs in a private user and mount namespace.
"""
import atexit
import os
import subprocess
import sys

from rig import TMP, Client, Node, finish, until

if not os.environ.get("INSIDE"):
    sys.exit(
        subprocess.run(
            ["unshare", "-Urm", sys.executable, __file__], env={**os.environ, "INSIDE": "1"}
        ).returncode
    )
small = f"{TMP}/small"
os.mkdir(small)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", small], check=True)
atexit.register(lambda: (f.kill(), subprocess.run(["umount", small])))
p, f = Node("p").init().primary(), Node("f", small)
f.state = f"{TMP}/f.state"
f.follower(p.addr)
c = Client(p.port)


def load(prefix, mb):
    return [
        c("COMMIT", *[x for k in range(1000) for x in ("PUT", f"{prefix}/{i:04}{k:03}", os.urandom(1000))])
        for i in range(mb)
    ][-1]


assert f.reaches(load("live", 20), 20)
if not os.environ.get("ONLINE"):
    f.stop()
load("import", 400)
if not os.environ.get("ONLINE"):
    f.start()
assert until(lambda: f.status().get("state") == "no_space", 20)
c("COMMIT", "DELRANGE", "import/", "import0")  # the operator undoes the import
last = c("COMMIT", "PUT", "live/new", "1")
ok = f.reaches(last, int(os.environ.get("WAIT", 20)))


def show():
    return (
        lambda s: (
            print(
                s.get("state"),
                s.get("version"),
                "of",
                last,
                "|",
                s.get("state_reason"),
                "| disk MB",
                f.disk_mb(),
            )
            if s
            else print(f.tail())
        )
    )(f.status())


show()
if not ok:
    f.stop()
    f.start()
    again = f.reaches(last, 15)
    show()
    finish(
        False,
        (
            "20 MB of live data, 200 MB disk: the follower stays behind; after a restart it"
            f" {'catches up' if again else 'is still stuck'}"
        ),
    )
finish(True, "the follower caught up")
