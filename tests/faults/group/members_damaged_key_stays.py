"""A standby's DIR/primary.key rots. It is restarted with a sound --key-file, and runs. Then the other two are
lost.

It should have mended the file or told of it, or else `restore --force` should still work. CONTROL=1 leaves
the rot out.
"""
import os

from group_rig import Group
from rig import finish

group = Group()
version = group.primary().call("COMMIT", "PUT", "cargo", 1)
member = group.standbys()[0]
assert member.reaches(version, 10)
member.stop()
if not os.environ.get("CONTROL"):
    with open(f"{member.dir}/primary.key", "r+b") as file:
        file.write(bytes(os.path.getsize(file.name)))
member.start()
if member.proc.poll() is not None:
    finish("primary.key" in member.tail(), member.tail(1))
assert group.whole()
told = "primary.key" in open(member.log).read() + member.status()["state_reason"]
for each in group.members:
    each.kill()
code, said = member.tool("restore", "--force")
finish(
    told or code == 0, f"told of the damage: {told}; restore --force exits {code}: {said.splitlines()[-1]}"
)
