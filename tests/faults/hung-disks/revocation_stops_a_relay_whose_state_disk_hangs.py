"""The disk of a relay's state directory hangs, and then a token is revoked. The relay must pass that on to
the relay below it, which then refuses the token. CONTROL=1 lets nothing hang.
"""
import os
import subprocess
import time

from faults import CONTROL, own_mounts, put, sh

own_mounts()
import atexit

from rig import BIN, TMP, Node, finish, until

backing, disk, fault = f"{TMP}/backing", f"{TMP}/disk", f"{TMP}/fault"
os.mkdir(backing), os.mkdir(disk)
sh(
    "cc",
    "-o",
    f"{TMP}/fs",
    f"{os.path.dirname(os.path.abspath(__file__))}/hanging_fs.c",
    "-I/usr/include/fuse3",
    "-lfuse3",
)
fs = subprocess.Popen([f"{TMP}/fs", backing, fault, disk])
atexit.register(lambda: (fs.kill(), fs.wait(), subprocess.run(["umount", "-l", disk])))
assert until(lambda: os.path.ismount(disk), 10)


def hang(what):
    with open(fault, "w") as file:
        file.write(what)


primary, upper, lower, thief = Node("primary").init().primary(), Node("upper"), Node("lower"), Node("thief")
address = f"127.0.0.1:{primary.port}"
sh(BIN, "token", "issue", "ship", "--address", address, "--output", f"{TMP}/ship.token")
upper.state = f"{disk}/upper"
version = put(primary, "cargo", 1)
assert upper.follower(primary.addr).reaches(version, 20)
assert lower.follower(upper.addr, "--source", upper.addr).reaches(version, 20)
time.sleep(3)
hang("" if CONTROL else "all")
sh(BIN, "token", "revoke", "ship", "--address", address)
time.sleep(2)
thief.args = ["follower", "--primary", lower.addr, "--token-file", f"{TMP}/ship.token"]
thief.start()
refused = until(lambda: "has been revoked" in thief.tail(20), 6)
hang("")
finish(refused, f"the revoked follower says: {thief.tail(1)}")
