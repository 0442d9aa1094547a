"""A member is added from a clone of another's machine. The two answer as one, and the loss of the primary
alone loses commits.

m3's machine is cloned, directory and state directory, and the clone is started with a new name and address,
as 'Add a member' says. m2 is restarted, and meanwhile the primary acknowledges commits. Then the primary is
killed. m2, m3 and the clone all run, and no disk but the primary's is lost. Whoever leads next needs every
acknowledged commit, whether before or after the primary is brought back. Which twin wins is a race, so the
one that is ahead is paused for 3 s; NO_PAUSE=1 leaves it to chance. There are six rounds. Needs `unshare -m`,
by which the clone sees its copies under the original's paths.
CONTROL=1 gives the clone an empty state directory.
"""
# Takes minutes
import os
import shutil
import signal
import subprocess
import time

from group_rig import Group, command
from rig import BIN, Node, finish, until

group = Group()
m1, m2, m3 = group.members
m3.stop()
clone = Node("m4")
shutil.copytree(m3.dir, clone.dir)
os.mkdir(clone.state) if os.environ.get("CONTROL") else shutil.copytree(m3.state, clone.state)
m3.start()
assert group.whole()
mounts = 'mount --bind "$1" "$2" && mount --bind "$3" "$4" && shift 4 && exec "$@"'
clone.proc = subprocess.Popen(
    [
        "unshare",
        "-m",
        "sh",
        "-c",
        mounts,
        "sh",
        clone.dir,
        m3.dir,
        clone.state,
        m3.state,
        BIN,
        "primary",
        m3.dir,
        "--state-dir",
        m3.state,
        "--name",
        "m4",
        "--listen",
        f"127.0.0.1:{clone.port}",
        "--fleet-listen",
        clone.addr,
        *map(str, m3.args[1:]),
    ],
    stdout=open(clone.log, "ab"),
    stderr=subprocess.STDOUT,
)
group.members.append(clone)
time.sleep(5)
print("members:", [(row["name"], row["counts"]) for row in group.primary().status()["members"]])
print("the clone says:", clone.status().get("state"), clone.status().get("state_reason", ""))

for turn in range(6):
    primary = until(
        lambda: group.leader_now((m1, m2))
        or command("switchover", f"127.0.0.1:{m1.port}", "--to", "m1")
        and None,
        30,
    )
    other = m2 if primary is m1 else m1
    time.sleep(2)
    other.stop()
    acknowledged, end = {}, time.time() + 2 + turn * 0.15
    while time.time() < end:
        key = f"cargo/{turn}/{len(acknowledged):05}"
        if isinstance(version := primary.call("COMMIT", "PUT", key, "aboard", timeout=5), int):
            acknowledged[key] = version
    primary.kill()
    ahead = max((m3, clone), key=lambda twin: twin.status().get("version", 0))
    if not os.environ.get("NO_PAUSE"):
        ahead.proc.send_signal(signal.SIGSTOP)
    other.start()
    time.sleep(3)
    ahead.proc.send_signal(signal.SIGCONT)
    successor = group.primary(20)
    primary.start()
    successor = successor or group.primary(20)
    assert successor, group.describe()
    held = {key for key in acknowledged if successor.call("READ", key)[2][0]}
    lost = sorted(set(acknowledged) - held)
    print(
        f"round {turn}: {successor.name} took over, and lacks {len(lost)} of {len(acknowledged)} acknowledged"
        " commits"
    )
    if lost:
        version = successor.call("COMMIT", "PUT", "other", "cargo")
        print(
            f"{lost[0]} was acknowledged as version {acknowledged[lost[0]]}; the next commit gets version"
            f" {version}"
        )
        time.sleep(3)
        group.describe()
        finish(False, f"{len(lost)} acknowledged commits are gone after the loss of the primary alone")
finish(True, "no acknowledged commit was lost in six takeovers")
