"""Each sync of every member takes 300 ms. A switchover must still succeed, in a pair and in a group of three,
and the successor must take a commit. CONTROL=1 leaves the disks fast. Needs cc.
"""
import os
import subprocess
from pathlib import Path

from faults import CONTROL
from group_rig import Group, Pair, command
from rig import BIN, TMP, Node, finish, until

SLOW_SYNCS = b"""
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int fd) {
  if (access(TMP "/slow", F_OK) == 0) usleep(DELAY);
  return syscall(call, fd);
}
int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
"""
flags = "-shared", "-fPIC", f'-DTMP="{TMP}"', f"-DDELAY={os.environ.get('DELAY_US', 300_000)}"
subprocess.run(["cc", *flags, "-o", f"{TMP}/slow.so", "-xc", "-"], input=SLOW_SYNCS, check=True)


def nodes(names):
    made = [Node(name) for name in names]
    for node in made:
        node.program = ["env", f"LD_PRELOAD={TMP}/slow.so", BIN]
    made[0].init()
    return made


def commits(node):
    return until(lambda: isinstance(node.call("COMMIT", "PUT", "k", "v", timeout=30), int), 60)


def switch_over(group):
    assert group.whole()
    primary, heir = group.primary(), group.standbys()[0]
    if not CONTROL:
        Path(TMP, "slow").touch()
    assert all(commits(primary) for _ in range(4))
    code, said = command("switchover", f"127.0.0.1:{primary.port}", "--to", heir.name)
    if code != 0 or not commits(heir):
        finish(False, f"with {len(group.members)} members it exits with {code}: {said}")
    Path(TMP, "slow").unlink(missing_ok=True)
    for member in group.members:
        member.kill()


switch_over(Pair(nodes=nodes("ab")))
three = Group(size=0)
for node in nodes("cde"):
    three.enlist(node)
switch_over(three)
finish(True, "both switched over")
