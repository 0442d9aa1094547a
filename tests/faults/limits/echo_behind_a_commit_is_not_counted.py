"""Forty clients each pipeline a commit and a 15 MB ECHO while commits are held up: by a pair's paused
standby, and by a single primary's frozen disk. Memory must stay within --max-buffer-mb 64 plus 256 MB.
CONTROL=1 leaves the commit out.
"""
from faults import CONTROL, Disk, own_mounts, put

own_mounts()
import contextlib
import signal
import time

from group_rig import Pair
from rig import Client, Node, encode, finish


def growth(node):
    commit = b"" if CONTROL else encode(["SET", "slot/1", "TW-1"])
    before, clients = node.rss_mb(), [Client(node.port, 0.3) for _ in range(40)]
    # A pair soon refuses further commits, so these go first.
    for client in clients:
        client.sock.sendall(commit)
    for client in clients:
        with contextlib.suppress(OSError):
            client.sock.sendall(encode(["ECHO", b"e" * 15_000_000]))
        time.sleep(0.1)
    return node.rss_mb("VmHWM") - before


OPTIONS = "--max-buffer-mb", 64, "--cache-mb", 16
primary, standby = Pair(options=OPTIONS).members
standby.proc.send_signal(signal.SIGSTOP)
grown = [growth(primary)]
disk = Disk("disk")
put(single := Node("hq", disk.root).init().primary(*OPTIONS), "k", "v")
with disk.frozen():
    grown.append(growth(single))
finish(max(grown) < 64 + 256, f"memory grew by {grown} MB under --max-buffer-mb 64")
