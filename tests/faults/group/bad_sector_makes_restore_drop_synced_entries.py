"""Two of three members are lost for good just after some commits, and the third is killed with them. The
other standby was down, so the survivor had synced every acknowledged commit in `entries.*`. One sector of its
`ids.*` is bad (WHAT=log: of its `log.*`). 'A majority is gone' says that `restore --force` 'applies all that
it had synced'. It must keep them, or refuse and leave the entries. CONTROL=1 leaves the sector alone. Needs
etcd on PATH.
"""
import glob
import os
import time

from group_rig import Group
from rig import Client, encode, finish

what = os.environ.get("WHAT", "ids")
group = Group()
primary = group.primary()
survivor, other = group.standbys()
client, acknowledged = Client(primary.port), 0


def commit(batches):
    global acknowledged
    for _ in range(batches):
        keys = [f"k{acknowledged + i:06}" for i in range(200)]
        client.sock.sendall(
            b"".join(encode(["COMMIT", "ID", key, "SINCE", 1, "PUT", key, "v" * 50]) for key in keys)
        )
        for _ in keys:
            assert isinstance(version := client.reply(), int), version
            acknowledged += 1
    return version


assert survivor.reaches(commit(2), 10)
survivor.stop(), survivor.start()  # a checkpoint, which writes the IDs
assert group.whole()
other.kill()
for _ in range(4):
    commit(1), time.sleep(0.6)
commit(2)
primary.proc.kill(), survivor.proc.kill()
primary.kill(), survivor.kill()
if not os.environ.get("CONTROL"):
    with open(max(glob.glob(f"{survivor.dir}/{what}.*")), "r+b") as file:
        file.seek(file.read().index(b"k000500") // 512 * 512 if what == "log" else 512)
        file.write(os.urandom(512))


def entries():
    return b"".join(open(name, "rb").read() for name in glob.glob(f"{survivor.dir}/entries.*"))


last = b"k%06d" % (acknowledged - 1)
held = entries()
assert all(b"k%06d" % i in held for i in range(400, acknowledged))  # all since the checkpoint
code, said = survivor.tool("restore", "--force")
print(f"exit {code}: {said}")
if code != 0:
    finish(
        last in entries(),
        f"refused with exit {code}; the entries are {'kept' if last in entries() else 'gone'}",
    )
group.found_again(survivor)
assert group.primary(), survivor.tail()
held = len(survivor.call("RANGE", "", "", "LIMIT", 1000000)[2]) // 2
finish(
    held >= acknowledged,
    f"exit 0; {acknowledged} commits acknowledged and synced by the survivor, {held} kept",
)
