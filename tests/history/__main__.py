"""Records what real clients see while nodes suffer faults, and checks it against each promise."""

import argparse
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

from . import driver
from .checker import check
from .keyspace import Keyspace
from .level import TooShort, judge_usage
from .memory import judge_memory
from .record import Fault, Record, Setup
from .recorder import Recorder
from .usage import summarise_usage

_KEYS_PER_LANE = 32


def _parse() -> argparse.Namespace:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("directory", type=Path, help="a new directory for the run")
    load.add_argument("--seconds", type=float, default=120)
    load.add_argument("--seed", type=int, default=1)
    load.add_argument("--rate", type=int, default=15_000, help="commits a second")
    load.add_argument("--reads", type=int, default=100, help="reads a second on each node")
    load.add_argument("--writers", type=int, default=4)
    load.add_argument("--keys", type=int, default=250_000)
    load.add_argument(
        "--members", type=int, choices=[1, 2, 3, 5], default=1, help="the first nodes are a group"
    )
    load.add_argument("--patience", type=float, default=60, help="seconds after which a wait is a hang")

    parser = argparse.ArgumentParser(prog="python3 -m history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", parents=[load], help="start a fleet here, inflict faults, and check")
    run.add_argument("--binary", type=Path, default=Path("build/tidemark"))
    run.add_argument("--relays", type=int, default=2)
    run.add_argument("--followers", type=int, default=2)
    run.add_argument(
        "--faults",
        nargs="*",
        choices=driver.SCENARIOS | driver.GROUP_SCENARIOS,
        help="default: all, but faults of power, file systems and clocks only with --disk-mb",
    )
    run.add_argument("--only-primary", action="store_true", help="name no relay in followers' --primary")
    run.add_argument("--no-etcd", action="store_true", help="give the group a list of members, as a pair has")
    run.add_argument("--ship", action="store_true", help="add a follower whose slice keeps changing")
    run.add_argument("--forwarders", type=int, default=0, help="writers that go through a follower each")
    run.add_argument("--page-size", type=int, default=4096)
    run.add_argument("--hold", type=float, default=2, help="seconds that a typical fault lasts")
    run.add_argument("--gap", type=float, default=0.5, help="seconds between faults")
    run.add_argument("--quiet-every", type=int, default=0, help="commits between measurements of live memory")
    run.add_argument("--quiet-points", type=int, default=0, help="go on until there have been this many")
    run.add_argument(
        "--disk-mb", type=int, default=0, help="mount a file system for each node; needs root and unshare -m"
    )
    record = commands.add_parser("record", parents=[load], help="load and record a fresh fleet elsewhere")
    record.add_argument("nodes", nargs="+", metavar="NAME=ADDR", help="the primary first")
    record.add_argument("--password-file", default="")
    note = commands.add_parser("note", help="add a fault to a record in progress")
    note.add_argument("directory", type=Path)
    note.add_argument("node")
    note.add_argument("kind", help="outage, healed, wipe, replace, old-copy, restore, promote, damage, ...")
    commands.add_parser("check", help="check a finished record").add_argument("directory", type=Path)
    usage = commands.add_parser("usage", help="sum up the memory, disk and lag of a run, and judge a soak")
    usage.add_argument("--only-memory", action="store_true", help="judge a short run as if it took two hours")
    usage.add_argument("directory", type=Path)
    usage.add_argument("--period", type=int, default=600, help="seconds for each median in the summary")
    options = parser.parse_args()
    if options.command == "run" and options.quiet_points and not options.quiet_every:
        parser.error("--quiet-points needs --quiet-every")
    if options.command == "run" and not 0 <= options.forwarders <= min(
        options.followers, options.writers - 1
    ):
        parser.error("--forwarders needs a follower for each, and one more writer")
    return options


def _keyspace(options: argparse.Namespace) -> Keyspace:
    return Keyspace(options.writers, options.keys // options.writers // _KEYS_PER_LANE, _KEYS_PER_LANE)


def _run(options: argparse.Namespace) -> Record:
    possible = list(driver.SCENARIOS) if options.disk_mb else driver.UNPRIVILEGED
    known = driver.GROUP_SCENARIOS if options.members > 1 else driver.SCENARIOS
    if options.forwarders and options.members == 1:
        possible = driver.FOR_FORWARDERS
        known = {name: known[name] for name in possible}
    if options.members > 1:
        possible = list(known) if options.disk_mb else driver.GROUP_UNPRIVILEGED
    if options.members == 2 or options.no_etcd:
        known = {name: known[name] for name in known if name not in driver.NEED_ETCD}
        possible = [name for name in possible if name in known]
    if unfit := set(options.faults or ()) - set(known):
        sys.exit(f"not faults for --members {options.members}: {' '.join(unfit)}")
    plan = driver.Plan(
        members=options.members,
        etcd=not options.no_etcd,
        faults=possible if options.faults is None else options.faults,
        seconds=options.seconds,
        seed=options.seed,
        relays=options.relays,
        followers=options.followers,
        ship=options.ship,
        forwarders=options.forwarders,
        names_relays=not options.only_primary,
        keyspace=_keyspace(options),
        commits_per_s=options.rate,
        reads_per_s=options.reads,
        hold_s=options.hold,
        gap_s=options.gap,
        patience_s=options.patience,
        disk_mb=options.disk_mb,
        page_size=options.page_size,
        quiet_every=options.quiet_every,
        quiet_points=options.quiet_points,
    )
    return driver.run(options.binary.resolve(), options.directory.resolve(), plan)


def _record(options: argparse.Namespace) -> Record:
    record = Record(options.directory)
    nodes = dict(node.split("=") for node in options.nodes)
    load = _keyspace(options), options.seed, options.rate, options.reads
    setup = Setup(nodes, *load, options.patience, options.password_file)
    record.begin(setup._replace(members=options.members))
    recorder = Recorder(record)
    with suppress(KeyboardInterrupt):  # SIGTERM ends the load early.
        time.sleep(options.seconds)
    recorder.finish(options.patience)
    return record


def _usage(directory: Path, period_s: int, only_memory: bool) -> int:
    print(summarise_usage(directory / "usage.csv", period_s), end="\n\n")
    try:
        verdicts = [] if only_memory else judge_usage(directory / "usage.csv")
        verdicts += judge_memory(directory)
    except TooShort as reason:
        print(reason)
        return 2
    print(*verdicts, sep="\n")
    return 1 if any(verdict.misses for verdict in verdicts) else 0


def main() -> int:
    options = _parse()
    if options.command == "note":
        Record(options.directory).append("run", Fault(time.monotonic(), options.node, options.kind))
        return 0
    if options.command == "usage":
        return _usage(options.directory, options.period, options.only_memory)
    if options.command == "check":
        record = Record(options.directory)
    else:
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        record = _run(options) if options.command == "run" else _record(options)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    report = check(record)
    print(report)
    return 1 if report.broken else 0


if __name__ == "__main__":
    sys.exit(main())
