"""What the relay tree promises while a part of it is gone."""

import signal
import time

from .fleet import MAX_CHILDREN, Unexpected
from .recorder import served_version
from .stage import Stage


def lost_relay(stage: Stage) -> None:
    """A relay dies or hangs, and stays so until every other node has moved on without it."""
    fleet = stage.fleet
    node = max(fleet.followers, key=lambda node: int(node.info()["direct_followers"]))
    hangs = stage.random.random() < 0.5
    stage.note(node, "lost-relay")
    node.send_signal(signal.SIGSTOP) if hangs else node.kill()
    others = [other for other in fleet.followers if other is not node]
    stage.expect_commits("without a relay")
    stage.expect_caught_up(*others)
    names = {other.name for other in others}
    stage.expect("status", "the primary lists the rest", lambda: names <= set(fleet.primary.versions_below()))
    if hangs:
        node.send_signal(signal.SIGCONT)
    else:
        stage.expect(
            "status", f"{node.name} is absent", lambda: node.name not in fleet.primary.versions_below()
        )
        fleet.start(node)


def relays_alone(stage: Stage) -> None:
    """A follower that was away returns while the primary is down, and gets what the relays have."""
    fleet = stage.fleet
    node = stage.follower()
    relays = [other for other in fleet.followers if other.relays and other is not node]
    stage.note(node, "relays-alone")
    node.kill()
    stage.hold()
    stage.expect_commits("with a follower away")
    stage.expect_caught_up(*relays)
    with stage.outage():
        fleet.primary.kill()
        goal = min(served_version(relay.address) or 0 for relay in relays)
        fleet.start(node)
        stage.expect_caught_up(node, goal=goal)
        fleet.start(fleet.primary)


def crowd(stage: Stage) -> None:
    """Followers leave one by one and return together, so that one body may serve several bases."""
    fleet = stage.fleet
    ships = stage.random.sample(fleet.followers, len(fleet.followers) - 1)
    for node in ships:
        stage.note(node, "crowd")
        node.kill()
        stage.expect_commits("with followers away")
        time.sleep(stage.random.random() * 0.3)
    time.sleep(5.0)  # Past the reach of steps.
    for node in ships:
        fleet.start(node)
    stage.expect_caught_up(*ships)
    for node in ships:
        if node.info()["snapshots_applied"] != "0":
            raise Unexpected("P4", f"an absence cost {node.name} a snapshot")


def tree(stage: Stage) -> None:
    """Every follower dials a restarted primary, which must send those that it has no room for to relays.

    It must also still list one that has not come back.
    """
    fleet, primary = stage.fleet, stage.fleet.primary
    away = stage.random.choice([node for node in fleet.followers if not node.relays])
    stage.expect("status", f"the primary lists {away.name}", lambda: away.name in primary.versions_below())
    stage.note(primary, "tree")
    with stage.outage():
        for node in fleet.followers:
            node.kill()
        primary.stop()
        fleet.start(primary)
        stage.expect_serving(primary, "P1", "after a clean stop")
        if (away.name, "absent") not in [(row["name"], row["state"]) for row in primary.status()["fleet"]]:
            raise Unexpected("status", f"the primary forgot {away.name} when it restarted")
        for node in fleet.followers:
            fleet.start(node)

    def is_a_tree() -> bool:
        infos = [node.info() for node in fleet.nodes]
        depths = {node.fleet_address: int(info["depth"]) for node, info in zip(fleet.nodes, infos)}
        rooted = all(int(info["depth"]) - 1 == depths.get(info["source"]) for info in infos if info["source"])
        sources = {node.fleet_address: info["source"] for node, info in zip(fleet.nodes, infos)}
        fed = {node.fleet_address: int(info["direct_followers"]) for node, info in zip(fleet.nodes, infos)}
        if not rooted or sum(fed.values()) != len(fleet.followers):
            return False
        for relay in (node.fleet_address for node in fleet.followers if node.relays):
            above = relay
            while fed[relay] < MAX_CHILDREN and (above := sources[above]):
                if fed[above] > MAX_CHILDREN:
                    return False
        return True

    stage.expect("relays", "a tree in which no source has too many while a relay below has room", is_a_tree)


def tied_source(stage: Stage) -> None:
    """A follower with --source takes nothing from elsewhere, and one with --max-rate no more than that."""
    fleet, source = stage.fleet, stage.relay()
    node = stage.random.choice([node for node in fleet.followers if not node.relays])
    address, rate, piece = source.fleet_address, 10_000, 80_000
    stage.note(node, "tied-source")
    node.kill()
    began = time.monotonic()
    fleet.start(node, options=["--source", address, "--max-rate", str(rate)])
    stage.expect("relays", f"{node.name} finds its source", lambda: node.info()["source"] == address)
    stage.hold()
    received = int(node.info()["fleet_bytes_received"])
    if received > piece + rate * (time.monotonic() - began):
        raise Unexpected("relays", f"{node.name} got {received} bytes in {time.monotonic() - began:.1f} s")
    source.kill()
    stage.expect_commits("without a relay")
    beyond_source = stage.survey.newest_version()
    node.kill()
    fleet.start(node, options=["--source", address])
    stage.expect_serving(node, "P5", "what it has")
    stage.hold()
    if node.info()["source"] not in ("", address) or (served_version(node.address) or 0) > beyond_source:
        raise Unexpected("relays", f"{node.name} left its source: {node.info()}")
    node.kill()
    fleet.start(source)
    fleet.start(node)
