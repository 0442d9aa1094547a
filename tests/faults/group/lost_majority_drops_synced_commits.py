"""Two of three members are lost for good just after a commit, and the third is killed with them. Its
directory is renamed, as when its disk is mounted elsewhere, and 'A majority is gone' is followed with the
same state directory. `restore --force` 'applies all that it had synced'. The other standby was down, so this
member had synced every acknowledged commit. CONTROL=1 leaves the directory where it is. HOW=state keeps the
path, and gives an empty state directory.
"""
import os

from group_rig import Group
from rig import Client, encode, finish

group = Group()
primary = group.primary()
survivor, other = group.standbys()
other.kill()
client, acknowledged = Client(primary.port), 0
for _ in range(5):
    client.sock.sendall(
        b"".join(encode(["COMMIT", "PUT", f"k{acknowledged + i:06}", "v"]) for i in range(200))
    )
    for _ in range(200):
        assert isinstance(client.reply(), int)
        acknowledged += 1
primary.proc.kill()
survivor.proc.kill()
primary.kill()
survivor.kill()
if os.environ.get("CONTROL"):
    pass
elif os.environ.get("HOW") == "state":
    survivor.state += "-new"
else:
    os.rename(survivor.dir, survivor.dir + "-moved")
    survivor.dir += "-moved"
code, said = survivor.tool("restore", "--force")
print(f"exit {code}: {said}")
group.found_again(survivor)
assert group.primary(), survivor.tail()
held = len(survivor.call("RANGE", "", "", "LIMIT", 1000000)[2]) // 2
finish(held >= acknowledged, f"{acknowledged} commits acknowledged and synced by the survivor, {held} kept")
