"""Times Redis's requests on Tidemark and on Valkey in turn, both syncing before they reply.

usage: beside_valkey.py VALKEY_SERVER [WORD]...   Only the rows that have one of the words are run.
Valkey runs twice, as it comes and with I/O threads.
"""

import csv
import os
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import redis

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness import Lab, free_address, run_program  # noqa: E402
from history.recorder import wait_until  # noqa: E402
from harness.wire import Wire  # noqa: E402

KEYS, LARGE_KEYS, LARGE_BYTES = 500_000, 100, 1 << 20
SMALL, LARGE = "key:__rand_int__", "large:__rand_int__"
ONE, MANY, PIPED = (1, 1), (48, 1), (48, 64)  # Clients, and the depth of their pipelines.
# One process of redis-benchmark is slower than either server, and its threads end only each 250 ms.
PROCESSES = 8
READS = [f"{name} {SMALL}" for name in ("GET", "EXISTS", "STRLEN", "TYPE", "TTL")]
READS += [f"GETRANGE {SMALL} 5 -5", "MGET" + f" {SMALL}" * 10, "SCAN 0"]
WRITES = [
    "INCR counter",
    f"SET {SMALL} v XX GET",
    f"SETNX {SMALL} v",
    "MSETNX a__rand_int__ v b__rand_int__ v",
]
WRITES += [f"APPEND {SMALL} v", f"GETDEL {SMALL}", f"UNLINK {SMALL}"]
ROWS = [
    (READS[0], ONE, 20_000),
    (READS[0], MANY, 100_000),
    *((words, PIPED, 200_000 if words[:4] in ("MGET", "SCAN") else 1_000_000) for words in READS),
    ("SCAN 0 COUNT 1000", ONE, 1000),
    ("KEYS key:0000000001*", ONE, 10),
    ("KEYS *99999", ONE, 10),
    (f"GET {LARGE}", ONE, 500),
    (f"GET {LARGE}", MANY, 1000),
    (f"STRLEN {LARGE}", PIPED, 1_000_000),
    (f"GETRANGE {LARGE} 500000 500099", PIPED, 500_000),
    (f"APPEND {LARGE} v", ONE, 1000),
    (f"APPEND {LARGE} v", MANY, 10_000),
    (f"SET {SMALL} v", ONE, 1000),
    (f"SET {SMALL} v", (16, 1), 10_000),
    (WRITES[0], ONE, 1000),
    (WRITES[0], (16, 1), 10_000),
    (WRITES[0], PIPED, 1_000_000),
    (WRITES[2], ONE, 10_000),
    *((words, MANY, 20_000) for words in WRITES),
]


def cpu_seconds(process):
    return (
        sum(
            int(task.read_text().split()[0]) for task in Path(f"/proc/{process.pid}/task").glob("*/schedstat")
        )
        / 1e9
    )


def measure(address, process, words, load, requests):
    """Requests a second, and the server's microseconds for each."""
    before, count = cpu_seconds(process), min(load[0], PROCESSES)
    options = ["-p", address.split(":")[1], "--csv", "-c", load[0] // count, "-P", load[1]]
    options += ["-n", requests // count, "-r", LARGE_KEYS if LARGE in words else KEYS]
    with ThreadPoolExecutor(count) as pool:
        said = list(
            pool.map(lambda _: run_program("redis-benchmark", *options, *words.split()), range(count))
        )
    slowest = min(float(next(csv.DictReader(each.splitlines()))["rps"]) for each in said)
    return count * slowest, (cpu_seconds(process) - before) * 1e6 / requests


def fill(address):
    client = redis.Redis(*address.split(":"))
    for first in range(0, KEYS, 10_000):
        client.mset({f"key:{number:012}": os.urandom(50).hex() for number in range(first, first + 10_000)})
    for number in range(LARGE_KEYS):
        client.set(f"large:{number:012}", os.urandom(LARGE_BYTES))


def compare(servers, chosen):
    for address, _ in servers:
        wait_until(lambda: Wire(address).call("PING"), 30)
        fill(address)
    print("| Request | Clients x depth | Tidemark/s (worst) | Valkey/s | With threads | Ratios | CPU us |")
    for words, load, requests in ROWS:
        if chosen and not any(word in words for word in chosen):
            continue
        both = list(zip(*([measure(*server, words, load, requests) for server in servers] for _ in range(3))))
        runs = [[rate for rate, _ in each] for each in both]
        cpu = ", ".join(f"{statistics.median(micros for _, micros in each):.2f}" for each in both)
        ours, *theirs = map(statistics.median, runs)
        ratios = ", ".join(f"{ours / each:.2f}" for each in theirs)
        rates = " | ".join(f"{statistics.median(each):,.0f} ({min(each):,.0f})" for each in runs)
        name = words.replace("__rand_int__", "N")[:32]
        print(f"| `{name}` | {load[0]} x {load[1]} | {rates} | {ratios} | {cpu} |", flush=True)


def start_valkey(stack, threads):
    address, folder = free_address(), stack.enter_context(tempfile.TemporaryDirectory())
    options = "--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 --bind 127.0.0.1".split()
    options += ["--port", address.split(":")[1], "--dir", folder, "--save", "", "--io-threads", str(threads)]
    server = stack.enter_context(subprocess.Popen([sys.argv[1], *options], stdout=subprocess.DEVNULL))
    stack.callback(server.kill)
    return address, server


with ExitStack() as started:
    lab = Lab(Path(started.enter_context(tempfile.TemporaryDirectory())))
    started.callback(lab.close)
    node = lab.primary("--cache-mb", 1536)
    compare([(node.address, node.process), start_valkey(started, 1), start_valkey(started, 6)], sys.argv[2:])
