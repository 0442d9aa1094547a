"""Times CHANGES for one record among many, and commits and steps beside blocked clients.

usage, in tests/: python3 -m server.measure.changes [RECORDS]
"""

import os
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

from harness import Lab
from harness.wire import Wire, encode

BLOCKED_CLIENTS = 1000


def key(number):
    return b"shipment/%010d" % number


def report(name, seconds, note=""):
    p50, p99 = (1000 * statistics.quantiles(seconds, n=100)[index] for index in (49, 98))
    print(f"{name}: p50 {p50:.2f} ms, p99 {p99:.2f} ms{note}", flush=True)


def timed(wire, *words):
    start = time.perf_counter()
    reply = wire.call(*words)
    return time.perf_counter() - start, reply


def cpu_seconds(node):
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def one_record(primary, follower, records):
    times = {primary: [], follower: []}
    wires = {node: Wire(node.address) for node in times}
    for _ in range(200):
        changed = key(random.randrange(records))
        version = primary.put({changed: "changed"})
        follower.wait_version(version)
        for node, wire in wires.items():
            seconds, reply = timed(wire, "CHANGES", version - 1, "", "")
            assert [b"PUT", changed, b"changed"] in reply[2]
            times[node].append(seconds)
    for node, seconds in times.items():
        report(f"one record among {records:,}, on the {node.role}", seconds)


def one_record_from_disk(primary, records):
    version = primary.put({key(random.randrange(records)): "changed"})
    primary.stop()
    with open(primary.directory / "data") as data:
        os.posix_fadvise(data.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    seconds, _ = timed(Wire(primary.start().address), "CHANGES", version - 1, "", "")
    print(f"the same, as the first request after a start with nothing cached: {1000 * seconds:.2f} ms")


def steps(name, primary, follower, records):
    """The commits touch every thousandth of the keys, but not its first half, which a client watches."""
    writer, reader = Wire(primary.address), Wire(follower.address)
    share, commits, lags = records // BLOCKED_CLIENTS, [], []
    cpu, start = cpu_seconds(follower), time.monotonic()
    while time.monotonic() < start + 10:
        keys = [key(share * random.randrange(BLOCKED_CLIENTS) + share * 3 // 4) for _ in range(600)]
        seconds, version = timed(writer, "COMMIT", *(word for each in keys for word in ("PUT", each, "x")))
        commits.append(seconds)
        lags.append(timed(reader, "WAITVERSION", version, 60_000)[0])
    report(f"commits of 600 keys, {name}", commits)
    report(f"then on the follower, {name}", lags, f", {(cpu_seconds(follower) - cpu) / 10:.2f} cores")


def block_clients(node, records):
    share, since = records // BLOCKED_CLIENTS, node.version()
    return [
        Wire(node.address).send(encode("CHANGES", since, key(low), key(low + share // 2), "BLOCK", 600_000))
        for low in range(0, records, share)
    ]


def main(lab, records):
    primary = lab.primary()
    wire = Wire(primary.address)
    for first in range(0, records, 10_000):
        wire.call("MSET", *(word for n in range(first, first + 10_000) for word in (key(n), b"%020d" % n)))
    follower = lab.follower(primary)
    follower.wait_version(primary.version())
    one_record(primary, follower, records)
    for _ in range(2):
        # Open connections change how a commit is handled, so both runs have them.
        idle = [Wire(node.address) for node in (primary, follower) for _ in range(BLOCKED_CLIENTS)]
        steps(f"with {BLOCKED_CLIENTS} idle on each node", primary, follower, records)
        for client in idle:
            client.close()
        blocked = block_clients(primary, records) + block_clients(follower, records)
        steps(f"with {BLOCKED_CLIENTS} blocked on each node", primary, follower, records)
        for client in blocked:
            client.close()
        time.sleep(2)
    one_record_from_disk(primary, records)
    follower.stop()
    primary.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        scratch = Lab(Path(directory))
        try:
            main(scratch, int(sys.argv[1]) if len(sys.argv) > 1 else 10_000_000)
        finally:
            for running in [node for node in scratch.nodes if node.process]:
                running.kill()
