"""On each kind of file system, a primary is stopped or killed, and its files are given another owner, mode,
time and label. It must serve. Once they are copied back, anew or over the same files, it must not. CONTROL=1
leaves the chores out.
"""
import os
import time
from pathlib import Path

from faults import CONTROL, copy_out, own_mounts, put, read, sh

own_mounts()
from rig import TMP, Node, finish


def ext4(root, *options):
    sh("truncate", "-s", "200M", f"{root}.img")
    sh("mkfs.ext4", "-qF", *options, f"{root}.img")
    sh("mount", "-o", "loop", f"{root}.img", root)


def overlay(root):
    sh("mkdir", f"{root}.layers")
    ext4(layers := f"{root}.layers")
    sh("mkdir", *(f"{layers}/{name}" for name in ("lower", "upper", "work")))
    places = ",".join(f"{name}dir={layers}/{name}" for name in ("lower", "upper", "work"))
    sh("mount", "-t", "overlay", "-o", places, "none", root)
    sh("umount", "-l", layers)


def chores(root):
    for command in (("chown", "-R", 1234), ("chown", "-R", os.getuid()), ("chmod", "-R", "u+x")):
        sh(*command, root)
    for file in Path(root).rglob("*"):
        os.utime(file)
        os.setxattr(file, "trusted.label", b"another")


MOUNTS = {
    "ext4": ext4,
    "no-births": lambda root: ext4(root, "-I", 128),
    "tmpfs": lambda root: sh("mount", "-t", "tmpfs", "none", root),
    "overlay": overlay,
}
wrong = []
for kind, mount in MOUNTS.items():
    os.mkdir(root := f"{TMP}/{kind}")
    mount(root)
    tick = 1.1 if kind == "no-births" else 0.02
    node = Node(kind, root).init().primary()
    for end in (node.stop, node.kill):
        put(node, "k", "v")
        end()
        time.sleep(tick)
        if not CONTROL:
            chores(root)
        if not isinstance(reply := read(node.start(), "k"), list):
            finish(False, f"{kind}, after a {end.__name__} and the chores: {reply}")

    node.stop()
    sh("cp", "-a", root, f"{root}.backup")
    for how, put_back in (
        ("anew", copy_out(node.dir, node.state)),
        ("in place", lambda: sh("cp", "-a", f"{root}.backup/.", root)),
    ):
        time.sleep(tick)
        put(node.start(), "k", "later")
        node.kill()
        put_back()
        if "was copied" not in node.start().status()["state_reason"]:
            wrong.append(f"{kind} {how}")
        node.stop()
        assert node.tool("restore", "--patience", "100ms")[0] == 0
    sh("umount", root)
finish(not wrong, f"copies that went unnoticed: {wrong}")
