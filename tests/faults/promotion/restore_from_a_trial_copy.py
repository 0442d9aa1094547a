"""A primary's `restore` exits 0 without --force and abandons its own commits, if the backup comes from a
restored copy.

A backup is restored on a spare machine, as a trial, and a record is put right there. Meanwhile the real
primary takes 200 commits, which its depot gets. A backup of the trial copy is then restored on the real
primary without --force. That must exit 6: the primary's witness, its data and the running depot all have
commits that the backup lacks.
CONTROL=1 restores the first backup, which lacks the same 200 commits.
"""
import os
import shutil
import subprocess

from rig import BIN, TMP, Client, Node, finish

primary, depot, trial = Node("primary").init(), Node("depot"), Node("trial")


def backup(node, name):
    return subprocess.run([BIN, "backup", f"127.0.0.1:{node.port}", f"{TMP}/{name}"], check=True)


primary.primary()
depot.follower(primary.addr)
assert isinstance(primary.call("COMMIT", "PUT", "first", "1"), int)
backup(primary, "first.backup")

os.mkdir(trial.dir)
shutil.copy(f"{TMP}/primary.key", trial.dir)
assert trial.tool("restore", "--from", f"{TMP}/first.backup", "--force")[0] == 0
trial.primary().call("COMMIT", "PUT", "first", "put right")
backup(trial, "trial.backup")
trial.stop()

client = Client(primary.port)
assert all(isinstance(client("COMMIT", "PUT", f"cargo/{n}", n), int) for n in range(200))
assert depot.reaches(primary.call("VERSION")[0], 20)
primary.stop()
code, said = primary.tool(
    "restore", "--from", f"{TMP}/{'first' if os.environ.get('CONTROL') else 'trial'}.backup"
)
print(said)
depot.reaches(primary.start().call("VERSION")[0], 20)
lost = [node.call("READ", *[f"cargo/{n}" for n in range(200)])[2].count(None) for node in (primary, depot)]
finish(
    code == 6 and lost == [0, 0],
    (
        f"restore exits {code} without --force; of 200 acknowledged commits the primary lacks {lost[0]}, the"
        f" depot {lost[1]}"
    ),
)
