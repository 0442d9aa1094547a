"""`verify` checks the kernel's cached copy of a backup file, not the disk, so it passes a backup that is
damaged there.

A backup is written to a file system on a loop device, which stands for a USB disk. Then 64 KiB of the file's
blocks are overwritten in the device's image, as a bad disk would. `verify` must exit 3. The disk is then
mounted anew, as on another machine, and verified and restored from there. Needs root; it runs in a mount
namespace of its own.
WHAT=log does the same to the log of a follower that was killed, and verifies its directory.
CONTROL=1 mounts the disk anew before the first `verify`, so that no cached copy is left.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))
import atexit
import glob
import subprocess
import time

from rig import BIN, TMP, Client, Node, finish

CONTROL, LOG = os.environ.get("CONTROL"), os.environ.get("WHAT") == "log"
image, usb = f"{TMP}/usb.img", f"{TMP}/usb"
os.mkdir(usb)
with open(image, "wb") as file:
    file.truncate(400 << 20)
subprocess.run(["mkfs.ext4", "-q", image], check=True)


def mount():
    return subprocess.run(["mount", "-o", "loop", image, usb], check=True)


def unmount():
    return subprocess.run(["umount", usb], capture_output=True)


mount()
atexit.register(unmount)


def tidemark(*words):
    done = subprocess.run([BIN, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return done.returncode, done.stdout.strip().splitlines()[-1]


primary = Node("primary").init().primary()
depot = Node("depot", usb)
if LOG:
    depot.follower(primary.addr)
    depot.reaches(1, 20)
client = Client(primary.port)
for n in range(100):
    version = client("COMMIT", *[w for k in range(20) for w in ("PUT", f"cargo/{n}/{k}", os.urandom(500))])
    time.sleep(0.01)
if LOG:
    assert depot.reaches(version, 20)
    depot.kill()
    path, check = sorted(glob.glob(f"{depot.dir}/log.*"))[-1], (
        "verify",
        depot.dir,
        "--state-dir",
        depot.state,
    )
else:
    path = f"{usb}/freight.backup"
    check = ("verify", path)
    assert tidemark("backup", f"127.0.0.1:{primary.port}", path)[0] == 0
assert tidemark(*check)[0] == 0 if LOG else True

subprocess.run(["sync", "-f", usb], check=True)
with open(path, "rb") as file:
    sample = file.read()[256 << 10 :][:4096]
with open(image, "r+b") as file:
    file.seek(file.read().index(sample))
    file.write(os.urandom(64 << 10))
if CONTROL:
    unmount(), mount()
first = tidemark(*check)
print("verify:", *first)
unmount(), mount()
second = tidemark(*check)
print("verify after mounting anew:", *second)
if not LOG:
    print("restore:", *Node("ship").tool("restore", "--from", path))
finish(first[0] == 3, f"verify exits {first[0]} on a damaged disk, and {second[0]} once that is mounted anew")
