"""`restore --from` has erased a follower's data and begun to write the backup's, when another program fills
the disk. The restore must finish all the same, from a backup and from an archive, and keep no more room than
it uses. CONTROL=1 leaves the other program out.
"""
import os
import shutil
import signal
import subprocess

from faults import CONTROL, Disk, own_mounts, read

own_mounts()
from command_rig import add_scans, at, background, commit, do
from rig import TMP, Node, finish, until

primary, disk = Node("primary").init().primary(), Disk("disk", 300)
ship = Node("ship", disk.root)
ship.state = f"{TMP}/ship.state"
assert ship.follower(primary.addr).reaches(commit(primary, "PUT", "k", "old"), 60)
ship.stop()
add_scans(primary, 60)
archiver = background("archive", "archive", at(primary), f"{TMP}/archive", "--every", "50ms")
for value in "first", "second", "new":
    version = commit(primary, "PUT", "k", value)
    assert until(
        lambda: os.path.isdir(f"{TMP}/archive")
        and any(
            f"-v{version}." in name and name.endswith((".delta", ".backup"))
            for name in os.listdir(f"{TMP}/archive")
        ),
        60,
    )
archiver.stop()
do("backup", at(primary), f"{TMP}/backup")
primary.stop()


def data():
    try:
        return os.stat(f"{ship.dir}/data")
    except FileNotFoundError:
        return None


def outcome(source):
    # So that the old file's number is not used again.
    with open(f"{ship.dir}/data"):
        words = ["restore", ship.dir, "--state-dir", ship.state, "--from", f"{TMP}/{source}"]
        restore, was = background(source, *words), data().st_ino
        assert until(lambda: (new := data()) and new.st_ino != was and new.st_size > 2 << 20, 60, 0.001)
        restore.proc.send_signal(signal.SIGSTOP)
    written = data().st_size >> 20
    if not CONTROL:
        subprocess.run(
            f"cat /dev/zero > {disk.root}/other; sync -f {disk.root}; cat /dev/zero >> {disk.root}/other",
            shell=True,
        )
        assert shutil.disk_usage(disk.root).free < 1 << 20
    restore.proc.send_signal(signal.SIGCONT)
    code = restore.proc.wait()
    unused = data().st_blocks * 512 - data().st_size
    print(f"{source}: stopped at {written} MiB; {unused} bytes beyond the end; {restore.tail()}")
    if not CONTROL:
        os.remove(f"{disk.root}/other")
    reply = read(ship.start(), "k", 20) if code == 0 else None
    if code == 0:
        ship.stop()
    return code, reply and reply[2][0], unused < 1 << 20


got = {source: outcome(source) for source in ("backup", "archive")}
finish(
    set(got.values()) == {(0, b"new", True)},
    f"the exit code, what is served, and whether the rest came back: {got}",
)
