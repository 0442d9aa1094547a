"""An ordinary user runs a primary in /srv/site. Root sets that folder aside, and a restored copy takes a
commit in its place, so only /var/tmp takes the note of that. The node reads the note, and so does a backup
program. Then a cleaner goes by the time of access, as `find -atime` does, with a second for its 30 days.
The original is put back, and must not serve without the commit. CONTROL=1 leaves the cleaner out.
"""
import os
import time
from pathlib import Path

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import BIN, TMP, Node, finish

sh("mount", "-t", "tmpfs", "-o", "mode=755", "none", "/srv")
sh("install", BIN, "/srv/tidemark")
if os.path.isdir("/var/lib/tidemark-copies"):
    sh("mount", "-t", "tmpfs", "-o", "ro", "none", "/var/lib/tidemark-copies")


def mount_var_tmp(name, option, inode_bytes):
    sh("mkfs.ext4", "-qF", "-I", inode_bytes, f"{TMP}/{name}.img", "16M")
    sh("mount", "-o", f"loop,{option}", f"{TMP}/{name}.img", "/var/tmp")
    os.chmod("/var/tmp", 0o1777)


def original_serves(name, option, inode_bytes=256, has_flag=True, is_old_note=False):
    mount_var_tmp(name, option, inode_bytes)
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")
    sh("install", "-d", "-o", "nobody", site := f"/srv/{name}")
    primary = Node(name, site)
    primary.program = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", "/srv/tidemark"]
    put(primary.init().primary(), "box", "booked")
    primary.stop()
    os.rename(site, f"{site}.old")
    sh("cp", "-a", f"{site}.old", site)
    code, said = primary.tool("restore", "--patience", "1s")
    assert code == 0, said
    notes = list(Path("/var/tmp").glob(".tidemark-*"))
    assert notes
    for note in notes:
        if not has_flag:
            sh("chattr", "-A", note)
        if is_old_note:  # as release 0.5.0 left it
            os.utime(note, (time.time(), 4_102_444_800))
    read(primary.start(), "box", 60)
    put(primary, "box", "cancelled")
    primary.stop()

    sh("tar", "-cf", f"{TMP}/{name}.tar", "/var/tmp", "/dev/shm")
    links = sorted(os.listdir("/dev/shm"))
    time.sleep(2)
    if not CONTROL:
        sh("find", "/var/tmp", "/dev/shm", "-type", "f,l", "!", "-newerat", "1 second ago", "-delete")
    kept_links = links == sorted(os.listdir("/dev/shm"))
    sh("rm", "-r", site)
    os.rename(f"{site}.old", site)
    serves = isinstance(read(primary.start(), "box", 4), list)
    assert serves or primary.status()["state"] == "fenced"
    primary.stop()
    sh("umount", "/var/tmp")
    return serves or not kept_links


lost = {
    "relatime": original_serves("relative", "relatime", has_flag=False),
    "strictatime": original_serves("strict", "strictatime"),
    "times that end in 2038": original_serves("short", "relatime", inode_bytes=128, has_flag=False),
    "an older release's note": original_serves("old", "relatime", has_flag=False, is_old_note=True),
}
finish(not any(lost.values()), f"whether a note was lost: {lost}")
