"""Faults of processes and links. Each leaves every node running and connected."""

import signal
import time

from .fleet import Unexpected
from .recorder import served_version
from .stage import Stage


def kill(stage: Stage) -> None:
    """Kills a node, and often again while it recovers or catches up."""
    node = stage.any_node()
    with stage.outage(node is stage.fleet.primary):
        stage.note(node, "kill")
        node.kill()
        stage.hold()
        for _ in range(stage.random.randrange(4)):
            stage.fleet.start(node)
            time.sleep(stage.random.random() ** 2 * 0.6)
            node.kill()
        stage.fleet.start(node)


def kill_all(stage: Stage) -> None:
    with stage.outage():
        for node in stage.fleet.nodes:
            stage.note(node, "kill")
            node.kill()
        for node in stage.fleet.followers:
            stage.fleet.start(node)
        for node in stage.fleet.followers:
            stage.expect_serving(node, "P5", "after a plain restart, with the primary down")
        stage.fleet.start(stage.fleet.primary)


def stop(stage: Stage) -> None:
    """Stops a node cleanly or kills it, and verifies what it left on disk."""
    node = stage.any_node()
    with stage.outage(node is stage.fleet.primary):
        stage.note(node, "stop")
        stage.random.choice([node.stop, node.kill])()
        stage.fleet.run("verify", *node.directories)
        stage.fleet.start(node)


def pause(stage: Stage) -> None:
    node = stage.any_node()
    with stage.outage(node is stage.fleet.primary):
        stage.note(node, "pause")
        node.send_signal(signal.SIGSTOP)
        stage.hold()
        node.send_signal(signal.SIGCONT)


def pause_followers(stage: Stage) -> None:
    frozen = stage.random.sample(stage.fleet.followers, len(stage.fleet.followers))
    for node in frozen:
        stage.note(node, "pause")
        node.send_signal(signal.SIGSTOP)
    stage.hold()
    stage.expect_commits("with every follower frozen")
    for node in frozen:
        node.send_signal(signal.SIGCONT)


def cut(stage: Stage) -> None:
    """Cuts a node's fleet links, in one direction or both."""
    node, network = stage.any_node(), stage.fleet.network
    sides = stage.random.choice([[network.deaf], [network.mute], [network.deaf, network.mute]])
    stage.note(node, "cut" if len(sides) == 2 else "one-way-cut")
    for side in sides:
        side.add(node.name)
    stage.hold()
    stage.hold()
    network.heal(node.name)


def bad_link(stage: Stage) -> None:
    """Slows a follower's link below the churn, and flips a bit on it now and then."""
    node = stage.follower()
    stage.note(node, "bad-link")
    stage.fleet.network.bytes_per_s[node.name] = 200_000
    for _ in range(3):
        stage.hold()
        stage.fleet.network.garbled.add(node.name)
    stage.fleet.network.heal(node.name)


def storm(stage: Stage) -> None:
    """Overlapping kills, cuts and wipes, with no time to recover in between."""
    fleet, network = stage.fleet, stage.fleet.network
    with stage.outage():
        stage.note(fleet.primary, "storm")
        for _ in range(25):
            node, chance = stage.random.choice(fleet.nodes), stage.random.random()
            if node.process is None:
                fleet.start(node)
            elif chance < 0.4:
                node.kill()
                if chance < 0.08 and node is not fleet.primary:
                    stage.erase(node, witness_too=False)
            elif chance < 0.7:
                stage.random.choice([network.deaf, network.mute, network.garbled]).add(node.name)
            else:
                network.heal(node.name)
            time.sleep(stage.random.random() ** 2 * 0.5)
        for node in fleet.nodes:
            network.heal(node.name)
            if node.process is None:
                fleet.start(node)


def revoke(stage: Stage) -> None:
    """A follower whose token is revoked gets nothing more, from any source.

    That includes a relay that was away at the time, and every node after a crash.
    """
    fleet, node = stage.fleet, stage.follower()
    away = stage.random.choice([other for other in fleet.followers if other.relays and other is not node])
    name = f"stolen-{stage.random.getrandbits(32)}"
    stage.note(node, "revoke")
    fleet.run("token", "issue", name, "--address", fleet.primary.address, "--output", fleet.token(name))
    node.kill()
    node.token_name = name
    fleet.start(node)
    stage.expect_commits("after a restart")
    stage.expect_caught_up(*fleet.nodes)
    away.kill()
    fleet.run("token", "revoke", name, "--address", fleet.primary.address)
    stage.expect("tokens", f"{node.name} is shut out", lambda: node.info()["state"] == "offline")
    fleet.start(away)
    stage.expect_commits("after a revocation")
    stage.expect_caught_up(*(other for other in fleet.nodes if other is not node))
    secret_from = stage.survey.newest_version()
    with stage.outage():
        for other in fleet.nodes:
            other.kill()
        for other in fleet.nodes:
            fleet.start(other)
    stage.expect_commits("after a restart")
    stage.expect_caught_up(*(other for other in fleet.nodes if other is not node))
    stage.hold()
    stage.expect_serving(node, "P5", "what it has")
    if (served_version(node.address) or 0) > secret_from:
        raise Unexpected("tokens", f"{node.name} got new versions with a revoked token")
    node.kill()
    node.token_name = "join"
    fleet.start(node)


def restart_offline(stage: Stage) -> None:
    node = stage.follower()
    stage.note(node, "restart-offline")
    stage.restart_offline(node)
    stage.fleet.network.heal(node.name)
