"""Commits are held up: by a pair's dead standby, and by a single primary's frozen disk. Clients resend one
commit (same ID), give up, hang up and connect again, as stock clients with a timeout do, only faster:
1,200,000 times in all. Memory must stay within its caps, and a new commit must get an answer. CONTROL=1 holds
nothing up.
"""
# Takes minutes
from faults import CONTROL, Disk, own_mounts, put

own_mounts()
import contextlib
import multiprocessing
import os
import socket
import struct
import time

from group_rig import Pair
from pair_rig import must
from rig import Node, encode, finish

TRIES, WORKERS = int(os.environ.get("TRIES", 1_200_000)), 3
REQUEST = encode(["COMMIT", "ID", "booking-7", "SINCE", 1, "PUT", "slot/12", "TW-1"])


def retry(primary):
    for _ in range(TRIES // WORKERS // 500):
        socks = [socket.socket() for _ in range(500)]
        for sock in socks:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            sock.connect(("127.0.0.1", primary.port))
            sock.send(REQUEST)
        time.sleep(0.005)
        for sock in socks:
            sock.close()


def flood(primary):
    before, forking = primary.rss_mb(), multiprocessing.get_context("fork")
    workers = [forking.Process(target=retry, args=[primary], daemon=True) for _ in range(WORKERS)]
    for worker in workers:
        worker.start()
    end = time.time() + 110
    while any(worker.is_alive() for worker in workers) and time.time() < end and primary.rss_mb() < 6000:
        time.sleep(5)
        status = primary.status()
        print(primary.rss_mb(), "MB;", status["clients"], status["state_reason"][:34], flush=True)
    for worker in workers:
        worker.kill()
    time.sleep(2)
    grown, reply = primary.rss_mb() - before, primary.call("COMMIT", "PUT", "b", "2", timeout=5)
    print(figure := f"{primary.name} grew by {grown} MB, and a new commit got: {reply}")
    must(grown <= 64 + 256 and not str(reply).startswith("DOWN"), figure)


OPTIONS = "--cache-mb", 16, "--max-buffer-mb", 64
paired, standby = Pair(options=OPTIONS).members
put(paired, "a", "1")
CONTROL or standby.kill()
flood(paired)
disk = Disk("disk")
put(single := Node("single", disk.root).init().primary(*OPTIONS), "a", "1")
with contextlib.nullcontext() if CONTROL else disk.frozen():
    flood(single)
finish(True, "memory stayed within its caps")
