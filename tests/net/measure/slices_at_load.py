"""What slices cost while the primary takes 15,000 commits a second of `voyages`, over loopback.

usage: slices_at_load.py paces|regions|many [SIZE_MB]

paces    The IP bytes of one slice, and of the whole database, at each pace
regions  Three of the busiest slices under `tidemark followers`, on one core and a cache for 1 GiB
many     2,000 slices of 256 ranges, each with a follower. Takes 32 cores and 80 GB.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

sys.path.append(str(Path(__file__).resolve().parents[2] / "faults"))
from rig import BIN, TMP, Node, until  # noqa: E402


def define(name, *prefixes):
    primary.call("SLICE", "SET", name, *[word for prefix in prefixes for word in ("PREFIX", prefix)])
    token = Path(TMP, f"{name}.token")
    token.write_bytes(primary.call("TOKEN", "ISSUE", name, "SLICE", name))
    return token


def ship(name, token, *options):
    node = Node(name)
    node.relays = False
    node.args = ["follower", "--primary", primary.addr, "--token-file", token, *options]
    return node.start()


def await_in_step(nodes):
    for node in nodes:
        assert until(lambda: node.status().get("state") == "in_step", 300), node.tail()


def cpu_seconds(node):
    fields = Path(f"/proc/{node.proc.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def cores_over(seconds, *nodes):
    before = [cpu_seconds(node) for node in nodes]
    time.sleep(seconds)
    return [round((cpu_seconds(node) - then) / seconds, 2) for node, then in zip(nodes, before)]


def paces():
    def bytes_per_commit(node):
        """From just after one turn to just after another."""

        def after_a_turn():
            version = node.status()["version"]
            until(lambda: node.status()["version"] != version, 200)
            time.sleep(0 if node.name.endswith(("-0", "-1", "-2")) else 2)
            return node.status()

        first = after_a_turn()
        time.sleep(110)
        last = after_a_turn()
        return (last["month_bytes"] - first["month_bytes"]) / (last["version"] - first["version"])

    seconds = (0, 1, 2, 5, 10, 11, 30, 60, 120)
    tokens = {"slice": define("voyage", "ports/", "v/000/"), "whole": f"{TMP}/join.token"}
    nodes = [
        ship(f"{kind}-{pace}", token, "--pace", f"{pace}s", "--cache-mb", 2000)
        for kind, token in tokens.items()
        for pace in seconds
    ]
    await_in_step(nodes)
    time.sleep(15)
    with ThreadPoolExecutor(len(nodes)) as pool:
        for node, cost in zip(nodes, pool.map(bytes_per_commit, nodes)):
            print(f"{node.name} s: {cost * 15 * 8:.1f} kbit/s")


def regions():
    nodes = [Node(f"region{number}") for number in range(3)]
    config = Path(TMP, "followers.toml")
    tables = [
        f'[[follower]]\ndir = "{node.dir}"\nstate-dir = "{node.state}"\nlisten = "127.0.0.1:{node.port}"\n'
        f'token-file = "{define(node.name, "ports/", f"v/{number:03}/")}"\n'
        for number, node in enumerate(nodes)
    ]
    config.write_text(f'cache-mb = 341\npace = "10s"\nprimary = ["{primary.addr}"]\n' + "".join(tables))
    began = time.time()
    machine = Node("machine")
    core = str(max(os.sched_getaffinity(0)))
    with open(machine.log, "w") as log:
        machine.proc = subprocess.Popen(
            ["taskset", "-c", core, BIN, "followers", "--config", config], stderr=log
        )
    await_in_step(nodes)
    seeded, lag = time.time() - began, 0
    while time.time() - began < 120:
        lag = max(lag, *(node.status()["lag_ms"] for node in nodes))
        time.sleep(0.2)
    children = Path(f"/proc/{machine.proc.pid}/task/{machine.proc.pid}/children").read_text().split()
    parts = [machine, *(SimpleNamespace(proc=SimpleNamespace(pid=pid)) for pid in children)]
    print(
        f"seeded in {seeded:.1f} s; lag up to {lag} ms;",
        f"{sum(map(cpu_seconds, parts)) / (time.time() - began):.3f} cores;",
        f"{sum(Node.rss_mb(part, 'VmHWM') for part in parts)} MB of memory in {len(parts)} processes;",
        f"{sum(node.disk_mb() for node in nodes)} MB on disk",
    )
    machine.stop()


def many():
    count = int(os.environ.get("SLICES", 2000))
    relays = [Node(f"relay{number}").follower(primary.addr, "--cache-mb", 2000) for number in range(6)]
    await_in_step(relays)
    print("cores of the primary and the relays, alone:", cores_over(20, primary, *relays))

    # The ports, one voyage's containers, and a few bookings of every voyage.
    def board(number):
        voyage = f"v/{number % 200:03}/"
        prefixes = [
            "ports/",
            f"{voyage}c/",
            *(f"v/{n % 200:03}/b/{(number + n) % 128 * 2:02X}" for n in range(254)),
        ]
        token = define(f"ship{number}", *prefixes)
        return ship(f"ship{number}", token, "--pace", "10s", "--cache-mb", 16, "--network-threads", 1)

    began = time.time()
    with ThreadPoolExecutor(8) as pool:
        ships = list(pool.map(board, range(count)))
    await_in_step(ships)
    print(f"{count} defined, started and in step after {time.time() - began:.0f} s")
    time.sleep(20)
    print("with them:", cores_over(30, primary, *relays), "; MB:", [node.rss_mb() for node in relays])
    lags = sorted(node.status()["lag_ms"] for _ in range(10) for node in ships)
    print(
        f"lag: p99 {lags[len(lags) * 99 // 100]} ms, most {lags[-1]};", [n.status()["state"] for n in relays]
    )


primary = Node("primary").init().primary("--cache-mb", 4000)
load = Node("load")
size = sys.argv[2] if sys.argv[2:] else "2000"
words = f"bench live --workload voyages --size-mb {size} --followers 0 --seconds 3600 --link-kind stream"
load.proc = subprocess.Popen(
    [BIN, *words.split(), "--primary", f"127.0.0.1:{primary.port}"], stdout=subprocess.PIPE, text=True
)
next(line for line in load.proc.stdout if "of keys and values" in line)
{"paces": paces, "regions": regions, "many": many}[sys.argv[1]]()
