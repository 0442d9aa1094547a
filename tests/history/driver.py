"""A whole run on one machine: start a fleet, record its clients, and inflict seeded faults."""

import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from . import (
    bulk,
    carried_files,
    contention,
    faults_clock,
    faults_disk,
    faults_group,
    faults_links,
    faults_machine,
    faults_primary,
    faults_recovery,
    faults_relays,
    faults_runtime,
    faults_surroundings,
    forwarding,
    refusals,
)
from .fleet import Fleet, Unexpected
from .group_fleet import GroupFleet
from .keyspace import Keyspace
from .quiet_points import EXACT_HEAP, QuietPoints
from .record import Fault, Finding, Record, Setup
from .recorder import Recorder
from .ship import Ship
from .stage import Stage
from .usage import sample_usage

Scenario = Callable[[Stage], None]

_UNPRIVILEGED: list[Scenario] = [
    faults_runtime.kill,
    faults_runtime.kill_all,
    faults_runtime.stop,
    faults_runtime.pause,
    faults_runtime.pause_followers,
    faults_runtime.cut,
    faults_runtime.bad_link,
    faults_runtime.restart_offline,
    faults_runtime.storm,
    faults_runtime.revoke,
    faults_relays.lost_relay,
    faults_relays.relays_alone,
    faults_relays.tied_source,
    faults_relays.crowd,
    faults_relays.tree,
    faults_links.bad_proxy,
    faults_links.pace,
    faults_links.resume,
    faults_surroundings.deleted_files,
    faults_surroundings.stray_signals,
    faults_disk.wipe,
    faults_disk.lost_witness,
    faults_disk.old_copy,
    faults_disk.witness_block,
    faults_disk.rollback,
    faults_disk.restore_follower,
    faults_disk.damage,
    faults_disk.live_damage,
    faults_disk.damage_files,
    faults_recovery.long_replay,
    faults_recovery.lost_log,
    faults_recovery.old_ids,
    faults_recovery.damage_primary_files,
    faults_recovery.hole_in_log,
    faults_recovery.lost_primary_witness,
    faults_primary.old_primary_disk,
    faults_primary.restore_primary,
    faults_primary.promote,
    refusals.absent_holder,
    refusals.torn_copy,
    faults_primary.lone_holder,
    faults_primary.revoked_backup,
    faults_primary.handover,
    faults_primary.split_brain,
    faults_primary.stale_snapshot,
    faults_primary.false_history,
    faults_primary.wrong_branch,
    carried_files.delta_file,
    carried_files.wrong_base,
    carried_files.export,
    bulk.bulk,
    bulk.mid_apply,
    contention.contention,
    refusals.refused_commands,
]
_PRIVILEGED: list[Scenario] = [
    faults_machine.power_loss,
    faults_machine.power_loss_and_rot,
    faults_machine.blackout,
    faults_machine.restored_key,
    faults_machine.full_disk,
    faults_machine.failed_disk,
    faults_machine.slow_disk,
    faults_clock.clock_jump,
    faults_clock.slow_clock,
    faults_clock.earlier_jump,
]
SCENARIOS = {
    scenario.__name__: scenario for scenario in [*_UNPRIVILEGED, *_PRIVILEGED, faults_recovery.lost_ids]
}
UNPRIVILEGED = [scenario.__name__ for scenario in _UNPRIVILEGED]
# For a run with forwarders and a single primary. Every fault of a group will do.
FOR_FORWARDERS = (
    "kill kill_all stop pause pause_followers cut bad_link restart_offline storm lost_relay".split()
)
GROUP_SCENARIOS = {
    scenario.__name__: scenario for scenario in faults_group.UNPRIVILEGED + faults_group.PRIVILEGED
}
GROUP_UNPRIVILEGED = [scenario.__name__ for scenario in faults_group.UNPRIVILEGED]
NEED_ETCD = [scenario.__name__ for scenario in faults_group.NEED_ETCD]


@dataclass
class Plan:
    faults: list[str]  # Each round runs them all, in a seeded order.
    seconds: float = 0  # Rounds repeat until this much time has passed.
    seed: int = 1
    members: int = 1  # With more, the faults must be a group's.
    etcd: bool = True  # A pair has none.
    relays: int = 2
    followers: int = 2
    ship: bool = False  # Whether a slice has a follower too. Not every fault allows for one.
    forwarders: int = 0  # So many writers go through the last followers. Not every fault allows for that.
    names_relays: bool = True  # Whether --primary has every relay too.
    keyspace: Keyspace = Keyspace(2, 200, 32)
    commits_per_s: int = 500
    reads_per_s: int = 100
    hold_s: float = 0.5
    gap_s: float = 0
    patience_s: float = 120
    disk_mb: int = 0
    page_size: int = 4096
    quiet_every: int = 0  # Commits between the quiet points at which live memory is measured, if any.
    quiet_points: int = 0  # The run goes on until it has had this many.
    environment: dict[str, str] = field(default_factory=dict)  # For every node.


def run(binary: Path, root: Path, plan: Plan) -> Record:
    if plan.members > 1:
        fleet: Fleet = GroupFleet(
            binary, root, plan.members, plan.relays, plan.followers, plan.etcd and plan.members > 2
        )
    else:
        fleet = Fleet(binary, root, plan.relays, plan.followers)
    fleet.names_relays = plan.names_relays
    fleet.environment = plan.environment | (EXACT_HEAP if plan.quiet_every else {})
    for node in fleet.nodes if plan.disk_mb else ():
        faults_machine.make_disk(node, plan.disk_mb)
    record = Record(root / "record")
    addresses = {node.name: node.address for node in fleet.nodes}
    rates = plan.commits_per_s, plan.reads_per_s
    setup = Setup(
        addresses,
        plan.keyspace,
        plan.seed,
        *rates,
        plan.patience_s,
        members=plan.members,
        forwarders=list(addresses)[len(addresses) - plan.forwarders :],
    )
    record.begin(setup._replace(http={node.name: node.http_address for node in fleet.nodes}, logs_read=True))
    recorder = Recorder(record)  # It forks, so it comes before any thread.
    done = threading.Event()
    stage = Stage(fleet, record, recorder.survey, plan.hold_s)
    ship = Ship(stage) if plan.ship else None
    try:
        fleet.create(plan.page_size)
        threading.Thread(target=sample_usage, args=(fleet, root / "usage.csv", done), daemon=True).start()
        threading.Thread(target=_note_ended_pins, args=(fleet, record, done), daemon=True).start()
        if ship:
            ship.start()
        if plan.forwarders:
            _let_forward(stage, setup.forwarders)
        _inflict(stage, plan)
        recorder.finish(plan.patience_s)
        if ship:
            ship.finish()
        for node in fleet.nodes:
            node.stop()
            fleet.run("verify", *node.directories)
    except Unexpected as failure:
        record.append("run", Finding(time.monotonic(), failure.promise, str(failure)))
    finally:
        done.set()
        if ship:
            ship.stop()
        fleet.destroy()
        recorder.stop()
    return record


def _let_forward(stage: Stage, names: list[str]) -> None:
    fleet = stage.fleet
    if stage.record.setup().members > 1:
        faults_group.expect_whole(stage)
    stage.expect_commits("at the primary")
    rights = [word for prefix in forwarding.PREFIXES for word in ("--write", prefix)]
    token = fleet.token(forwarding.TOKEN)
    fleet.run("token", "issue", forwarding.TOKEN, fleet.primary.address, "--output", token, *rights)
    for node in fleet.nodes:
        if node.name in names:
            stage.expect_caught_up(node)
            node.stop()
            node.token_name = forwarding.TOKEN
            fleet.start(node)


def _note_ended_pins(fleet: Fleet, record: Record, done: threading.Event) -> None:
    """Goes by when a line appears, since a node's clock may be wrong."""
    with ExitStack() as stack:
        logs = {n.name: stack.enter_context((n.home / "log").open(errors="replace")) for n in fleet.nodes}
        while not done.wait(0.1):
            for name, log in logs.items():
                if "oldest pins, backups or transfers early" in log.read():
                    record.append("run", Fault(time.monotonic(), name, "pin-budget"))


def _inflict(stage: Stage, plan: Plan) -> None:
    deadline = time.monotonic() + plan.seconds
    waiting = stage.random.sample(plan.faults, len(plan.faults))
    quiet_points = QuietPoints(stage, plan.quiet_every)
    faults_done = 0
    while True:
        if plan.members > 1:
            faults_group.expect_whole(stage)
        stage.expect_commits("with every node up")
        stage.expect_forwarding()
        stage.expect_caught_up(*stage.fleet.nodes)
        for node in stage.fleet.nodes:
            if node.proxy and node.name in stage.fleet.network.direct_callers:
                raise Unexpected("proxy", f"{node.name} dialled a source without its proxy")
        time.sleep(plan.gap_s)
        quiet_points.measure_if_due(faults_done)
        enough = time.monotonic() >= deadline and quiet_points.count >= plan.quiet_points
        if enough and (plan.seconds or plan.quiet_points or not waiting):
            return
        waiting = waiting or stage.random.sample(plan.faults, len(plan.faults))
        if waiting:
            name = waiting.pop()
            print(f"{time.strftime('%T')} {time.monotonic():.3f} {name}", flush=True)
            (SCENARIOS | GROUP_SCENARIOS)[name](stage)
            faults_done += 1
