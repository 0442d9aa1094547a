"""Runs a benchmark, and records what each of its nodes does. report_samples.py reads the record.

    sudo python3 tools/sample_bench.py OUT --cores ship=6-7 -- build/tidemark bench convoy

Each node gets a control group, for its processor time and stalls, so the kernel needs cgroup2 and PSI.
"""

import argparse
import contextlib
import ctypes
import os
import re
import resource
import selectors
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Iterable

STATUS = """ready version lag_ms source depth transfer_kind transfer_target transfer_bytes_done
    link_round_trip_ms link_loss_permille link_connections deltas_applied blind_steps blind_deltas
    snapshots_applied
    fleet_bytes_received fleet_bytes_sent direct_followers bodies_encoded bodies_copied spool_bytes
    store_pages_read store_unsaved_bytes store_checkpoints""".split()
COLUMNS = {
    "status": STATUS,
    # In microseconds. "some": a thread waited for that. "full": and no other ran.
    "usage": "cpu user kernel core_some core_full disk_some disk_full".split(),
    "links": ["delivered", "offered"],
    "host": "user nice kernel idle iowait irq softirq steal".split(),
}
CLONE_NEWNET = 0x40000000

# Where the benchmark has made a group of version 2 for a node, that one holds its caps, so the node stays.
WRAPPER = """name=${{3%/node}}; name=${{name##*/}}
if ! grep -q '^0::/tidemark-bench-' /proc/self/cgroup; then
  mkdir -p {groups}/$name && echo $$ > {groups}/$name/cgroup.procs || exit
fi
echo "$name $$ $*" >> {out}/nodes
case $name in
{pins}
esac
exec "$@"
"""


def pin(cores: str) -> str:
    group, first, last = re.split("[=-]", cores)
    core = f"{first} + ${{name##*-}} % {int(last) - int(first) + 1}"
    return f'{group}-*) set -- taskset -c $(({core})) "$@";;'


def groups_mount() -> Path:
    mounts = (line.split() for line in Path("/proc/mounts").read_text().splitlines())
    return next(Path(mount[1]) for mount in mounts if mount[2] == "cgroup2")


def group_of(pid: int) -> Path:
    return groups_mount() / Path(f"/proc/{pid}/cgroup").read_text().rpartition("0::/")[2].strip()


def join_network_of(pid: int) -> None:
    with open(f"/proc/{pid}/ns/net") as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot join the benchmark's network")


class Tables:
    def __init__(self, out: Path) -> None:
        self.began = time.monotonic()
        # Other records, such as a profile, can be matched to this one by the monotonic clock.
        (out / "began").write_text(f"{self.began}\n")
        self.files = {table: open(out / f"{table}.tsv", "w") for table in COLUMNS}
        for table, columns in COLUMNS.items():
            print("time", "name", *columns, sep="\t", file=self.files[table])

    def now(self) -> float:
        return time.monotonic() - self.began

    def add(self, table: str, name: str, values: Iterable[str]) -> None:
        self.files[table].write("\t".join([f"{self.now():.3f}", name, *values]) + "\n")


class Usage:
    def __init__(self, group: Path) -> None:
        self.files = [
            os.open(group / name, os.O_RDONLY) for name in ("cpu.stat", "cpu.pressure", "io.pressure")
        ]

    def read(self) -> list[str]:
        text = b"".join(os.pread(file, 4096, 0) for file in self.files).decode()
        return re.findall(r"(?:usage_usec |user_usec |system_usec |total=)(\d+)", text)


class Node:
    """Never waits for a reply, so a stalled node delays no other's samples."""

    def __init__(self, name: str, pid: int, command: list[str], selector: selectors.BaseSelector) -> None:
        self.name = name
        host, port = command[command.index("--listen") + 1].split(":")
        self.address = (host, int(port))
        self.usage = Usage(group_of(pid))
        self.log = open(f"/proc/{pid}/fd/2", "rb")  # the benchmark removes it at its end
        self.selector = selector
        self.client: socket.socket | None = None
        self.reply: bytes | None = None  # None unless one is awaited

    def ask(self) -> None:
        try:
            if self.client is None:
                self.client = socket.create_connection(self.address, timeout=0.02)
                self.selector.register(self.client, selectors.EVENT_READ, self)
            if self.reply is None:
                self.client.send(b"*1\r\n$4\r\nINFO\r\n")
                self.reply = b""
        except OSError:
            self.hang_up()

    def hang_up(self) -> None:
        if self.client is not None:
            self.selector.unregister(self.client)
            self.client.close()
        self.client = self.reply = None

    def hear(self, tables: Tables) -> None:
        more = b""
        with contextlib.suppress(OSError):
            more = self.client.recv(1 << 16) if self.client else b""
        self.reply = (self.reply or b"") + more
        if not more or not self.reply.startswith(b"$"):
            return self.hang_up()
        size, ended, body = self.reply.partition(b"\r\n")
        if ended and len(body) >= int(size[1:]) + 2:
            info = dict(line.split(":", 1) for line in body.decode().split("\r\n") if ":" in line)
            tables.add("status", self.name, (info.get(field, "") for field in STATUS))
            self.reply = None


class Sampler:
    def __init__(self, out: Path, groups: Path, interval: float, relay_ticks: int) -> None:
        self.out, self.interval, self.relay_ticks = out, interval, relay_ticks
        self.tables = Tables(out)
        self.selector = selectors.DefaultSelector()
        self.driver = Usage(groups / "driver")
        self.nodes: dict[str, Node] = {}
        self.announced = open(out / "nodes")

    def run(self, bench: "subprocess.Popen[bytes]") -> None:
        assert bench.stdout
        self.selector.register(bench.stdout, selectors.EVENT_READ)
        tick, due = 0, 0.0
        with open(self.out / "bench.log", "w", buffering=1) as log:
            while True:
                if self.tables.now() >= due:
                    tick, due = tick + 1, self.tables.now() + self.interval
                    self.find_nodes()
                    self.sample(tick)
                for key, _ in self.selector.select(due - self.tables.now()):
                    if key.data:
                        key.data.hear(self.tables)
                    elif line := bench.stdout.readline().decode():
                        log.write(f"{self.tables.now():.3f} {line}")
                    else:
                        return

    def find_nodes(self) -> None:
        for name, pid, *command in map(str.split, self.announced.readlines()):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # it has ended already
                if not self.nodes:
                    join_network_of(int(pid))
                if name not in self.nodes:
                    self.nodes[name] = Node(name, int(pid), command, self.selector)

    def sample(self, tick: int) -> None:
        self.tables.add("host", "host", Path("/proc/stat").read_text().split(maxsplit=9)[1:9])
        self.tables.add("usage", "driver", self.driver.read())
        # The benchmark makes the ships' tunnels in the order of their numbers.
        for device, *counts in map(str.split, Path("/proc/self/net/dev").read_text().splitlines()):
            if self.nodes and device.startswith("tun"):
                self.tables.add("links", f"ship-{int(device[3:-1]) + 1}", (counts[0], counts[8]))
        for index, node in enumerate(self.nodes.values()):
            if node.name.startswith(("ship", "primary")) or (tick + index) % self.relay_ticks == 0:
                node.ask()
            with contextlib.suppress(OSError):  # the benchmark has removed its own group
                self.tables.add("usage", node.name, node.usage.read())

    def finish(self) -> None:
        for file in self.tables.files.values():
            file.close()
        for node in self.nodes.values():
            with open(self.out / "logs" / node.name, "wb") as copy:
                shutil.copyfileobj(node.log, copy)


def remove_groups(groups: Path) -> None:
    # The nodes end with the benchmark, and its helper once it has lifted their limits.
    while "populated 1" in (groups / "cgroup.events").read_text():
        time.sleep(0.1)
    for group in [*filter(Path.is_dir, groups.iterdir()), groups]:
        group.rmdir()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", type=Path, help="a new directory")
    parser.add_argument("command", nargs="+")
    parser.add_argument("--cores", action="append", default=[], help="GROUP=FIRST-LAST: one for each node")
    parser.add_argument("--interval", type=float, default=0.1, help="seconds between samples")
    parser.add_argument(
        "--relay-ticks", type=int, default=1, help="ask relays for status that much less often"
    )
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    out = options.out.resolve()
    (out / "logs").mkdir(parents=True)
    (out / "nodes").touch()
    (out / "command").write_text(f"{shlex.join(sys.argv)}\nload before: {Path('/proc/loadavg').read_text()}")
    groups = group_of(os.getpid()) / f"tidemark-samples-{os.getpid()}"
    pins = "\n".join(map(pin, options.cores))
    (out / "wrapper").write_text(
        WRAPPER.format(groups=shlex.quote(str(groups)), out=shlex.quote(str(out)), pins=pins)
    )
    (groups / "driver").mkdir(parents=True)
    sampler = Sampler(out, groups, options.interval, options.relay_ticks)
    enter = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(groups / "driver/cgroup.procs")]
    command = [*enter, *options.command, f"--wrap=sh,{out}/wrapper"]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0)
    try:
        sampler.run(bench)
        return bench.wait()
    finally:
        bench.kill()
        sampler.finish()
        remove_groups(groups)


if __name__ == "__main__":
    sys.exit(main())
