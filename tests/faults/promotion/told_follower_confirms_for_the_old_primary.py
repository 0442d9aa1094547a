"""With --sync-followers 1 the primary is killed, and the standby is promoted without --force. The depot is
told, but its disk is full. It is stopped, given room and started. The old primary then restarts, as its unit
would, before the new one. It must not acknowledge commits, since they are abandoned.

With HOW=restore the disk has room. The depot follows the new primary, which is then paused. The depot loses
its directory and is restored from an earlier backup. CONTROL=1 leaves the full disk or the restore out.
"""
from faults import CONTROL, Disk, own_mounts, promote, put, read, sh

own_mounts()
import os
import shutil
import signal
import time

from group_rig import command
from rig import TMP, Err, Node, finish

how, disk = os.environ.get("HOW", "full"), Disk("depot", 100)
old = Node("old").init().primary("--sync-followers", 1)
standby = Node("standby").follower(old.addr)
depot = Node("depot", disk.root).follower(f"{old.addr},{standby.addr}")
version = put(old, "cargo", "aboard")
assert standby.reaches(version, 20) and depot.reaches(version, 20)
assert command("backup", f"127.0.0.1:{depot.port}", f"{TMP}/backup")[0] == 0
time.sleep(3)
if how == "full" and not CONTROL:
    fill = "cat /dev/zero > a; sync -f .; while head -c 1024 /dev/zero >> b; do sync b; done"
    sh("sh", "-c", f"cd {disk.root} && {fill}")
old.kill()
code, said = promote(standby)
if code == 6:
    finish(True, f"promote exits 6: {said}")
assert code == 0, said

if how != "full":
    assert depot.reaches(read(standby.primary(), "cargo")[0], 20)
    standby.proc.send_signal(signal.SIGSTOP)
depot.stop()
sh("rm", "-f", f"{disk.root}/a", f"{disk.root}/b")
if how == "restore" and not CONTROL:
    shutil.rmtree(depot.dir)
    assert depot.tool("restore", "--from", f"{TMP}/backup")[0] == 0
depot.start()
print("the old primary reads:", read(old.start(), "cargo", 4))
replies = [old.call("COMMIT", "PUT", f"cargo/{number}", "aboard", timeout=4) for number in range(5)]
acknowledged = [reply for reply in replies if isinstance(reply, int)]
standby.primary() if how == "full" else standby.proc.send_signal(signal.SIGCONT)
read(standby, "cargo")
lost = [each for each in acknowledged if isinstance(standby.call("WAITVERSION", each, 0), Err)]
print(*[line for line in open(depot.log) if "cannot save what" in line], sep="", end="")
finish(not lost, f"promote exited 0, and the old primary then acknowledged {len(lost)} abandoned commits")
