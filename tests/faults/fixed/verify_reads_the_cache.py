"""`verify` must read the disk, not the kernel's cached copy of it. Needs root, for a loop device in a private
namespace.
"""
import atexit
import os
import subprocess
import sys

from rig import TMP, Node, finish

if not os.environ.get("INSIDE"):
    sys.exit(
        subprocess.run(
            ["unshare", "-m", sys.executable, "-B", __file__], env={**os.environ, "INSIDE": "1"}
        ).returncode
    )
root = f"{TMP}/disk"
subprocess.run(
    (
        f"mkdir {root} && truncate -s 200M {root}.img && mkfs.ext4 -qF {root}.img && mount -o loop {root}.img"
        f" {root}"
    ),
    shell=True,
    check=True,
)
atexit.register(lambda: (p.kill(), subprocess.run(["umount", root])))
p = Node("p", root).init().primary()
values = [os.urandom(500) for _ in range(3000)]
p.call("COMMIT", *[x for i, value in enumerate(values) for x in ("PUT", f"k{i:05}", value)])
p.stop()
subprocess.run(["sync", "-f", root], check=True)
assert p.tool("verify")[0] == 0
with open(f"{root}.img", "r+b") as device:
    image, at, spoiled = device.read(), 0, 0
    while (at := image.find(values[1500][200:232], at) + 1) > 0:
        device.seek(at)
        spoiled += device.write(b"ROTTEN") > 0
assert spoiled
code, out = p.tool("verify")
finish(code == 3, f"a page is spoiled on the device, and verify exits with {code}: {out[-80:]}")
