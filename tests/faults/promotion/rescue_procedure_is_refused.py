"""The manual's rescue for "a file was replaced" stops at `restore`, which exits 6 although the backup has
every commit.

The primary's data file is replaced by an older copy while it runs. As the manual says, a backup is taken, the
node is stopped, and the backup is restored, without --force. That must exit 0.
CONTROL=1 replaces header.0 instead.
"""
import os
import shutil
import subprocess

from rig import BIN, TMP, Client, Node, finish, until

name = "header.0" if os.environ.get("CONTROL") else "data"
primary = Node("primary").init().primary()


def commits(count):
    client = Client(primary.port)
    return [
        client("COMMIT", *[w for k in range(20) for w in ("PUT", f"cargo/{k}/{n}", os.urandom(200))])
        for n in range(count)
    ][-1]


commits(100), primary.stop()
shutil.copy(f"{primary.dir}/{name}", f"{TMP}/older")
primary.start(), commits(300), primary.stop(), primary.start()
last = commits(50)
os.rename(f"{TMP}/older", f"{primary.dir}/{name}")
assert until(lambda: primary.status()["state"] == "failed", 10)
subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/rescue.backup"], check=True)
primary.stop()
code, said = primary.tool("restore", "--from", f"{TMP}/rescue.backup")
print(said)
finish(code == 0, f"restore exits {code}, with a backup of the last version, {last}")
