"""What is promised of one follower's link: its proxy, its pace, and transfers that resume."""

import time
from collections.abc import Callable

from .bulk import commit_large, expect_everywhere, purge_large
from .fleet import Unexpected
from .recorder import served_version
from .stage import Stage, copy_directory

_MIB = 1 << 20
_PROXY_REFUSALS = [
    b"HTTP/1.1 403 Forbidden\r\nContent-Length: 2\r\n\r\nno",
    b"HTTP/1.1 407 Proxy Authentication Required\r\nProxy-Authenticate: Basic\r\n\r\n",
    b"HTTP/1.1 200 OK\r\n\r\n<html>Please sign in to the ship's network</html>",
    b"HTTP/1.1 200 OK\r\n" + b"Endless: header\r\n" * 10_000,
    b"SSH-2.0-not-a-proxy\r\n",
    b"",
]
# A source has at most 8 MiB sent and not yet applied, and a chunk is a little over 1 MiB.
_LOST_WITH_A_LINK = 10 * _MIB
# A follower saves its progress every 8 MiB.
_LOST_WITH_A_PROCESS = _LOST_WITH_A_LINK + 8 * _MIB


def bad_proxy(stage: Stage) -> None:
    """A follower's proxy refuses, hangs or talks nonsense. It must serve on, keep trying, and recover."""
    network = stage.fleet.network
    node = stage.random.choice([node for node in stage.fleet.followers if node.proxy])
    stage.note(node, "bad-proxy")
    for refusal in stage.random.sample(_PROXY_REFUSALS, 3):
        network.proxy_refusals[node.name] = refusal
        network.reset(node.name)
        goal = network.proxy_requests[node.name] + 2
        stage.expect("proxy", f"{node.name} tries again", lambda: network.proxy_requests[node.name] >= goal)
        stage.hold()
        stage.expect_serving(node, "P5", "behind a bad proxy")
    network.heal(node.name)


def pace(stage: Stage) -> None:
    """A follower with --pace goes on advancing, and no more often than that."""
    node, steps, pace_s = stage.follower(), 6, 1.0
    stage.note(node, "pace")
    node.kill()
    stage.fleet.start(node, pace=f"{pace_s:.0f}s")
    stage.expect_commits("after a restart")
    stage.expect_caught_up(node)
    began, shown = time.monotonic(), {served_version(node.address)}

    def has_stepped() -> bool:
        shown.add(served_version(node.address))
        return len(shown) > steps

    stage.expect("converge", f"{node.name} takes {steps} steps", has_stepped)
    # The first step may come at once, and two more may have been on their way.
    if (took_s := time.monotonic() - began) < (steps - 3) * pace_s:
        raise Unexpected("relays", f"{node.name} took {steps} steps in {took_s:.1f} s")
    node.kill()
    stage.fleet.start(node)


def resume(stage: Stage) -> None:
    """A delta or a snapshot is broken off near its end. It may cost little more than it does unbroken.

    The writers are kept away, so that all bytes on the link are the transfer's.
    """
    fleet, node, draw = stage.fleet, stage.follower(), stage.random
    old_data, by_snapshot = node.home / "old-data", draw.random() < 0.5
    content = {b"y%06d" % n: draw.randbytes(1500) for n in range(32_000)}
    stage.note(node, "resume")
    with stage.outage():
        fleet.primary.stop()
        with stage.hidden_primary() as primary:
            source = draw.choice([primary, *(n for n in fleet.followers if n.relays and n is not node)])
            node.stop()
            copy_directory(node.data, old_data)
            version = commit_large(primary, content)
            stage.expect_caught_up(*(other for other in fleet.followers if other is not node), goal=version)

            def start_follower() -> None:
                fleet.start(node, options=["--source", source.fleet_address])

            def kill_follower() -> None:
                node.kill()
                start_follower()

            def kill_source() -> None:
                source.kill()
                fleet.start(source, as_primary=source is primary)

            def cost(interruption: Callable[[], None] | None = None, after: int = 0) -> int:
                if by_snapshot:
                    stage.erase(node, witness_too=False)
                else:
                    copy_directory(old_data, node.data)
                    stage.note(node, "old-copy")
                before = fleet.network.received[node.name]
                if interruption:
                    fleet.network.deaf_after[node.name] = before + after
                start_follower()
                if interruption:
                    stage.expect("converge", "a transfer", lambda: fleet.network.has_gone_deaf(node.name))
                    interruption()
                    fleet.network.heal(node.name)
                stage.expect_caught_up(node, goal=version)
                node.kill()
                return fleet.network.received[node.name] - before

            whole = cost()
            for how, interruption, allowance in [
                ("a reset link", lambda: fleet.network.reset(node.name), _LOST_WITH_A_LINK),
                ("its source's death", kill_source, _LOST_WITH_A_LINK),
                ("its own death", kill_follower, _LOST_WITH_A_PROCESS),
            ]:
                extra = cost(interruption, int(whole * draw.uniform(0.6, 0.9))) - whole
                text = f"{how} cost {node.name} {extra:,} bytes beyond a transfer's {whole:,}"
                print(f"  {text}", flush=True)
                if extra > allowance:
                    raise Unexpected("resume", text)
            fleet.start(node)
        fleet.start(fleet.primary)
    expect_everywhere(stage, version, content)
    purge_large(stage)
