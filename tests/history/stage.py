"""What every fault scenario works with: the fleet, the record, seeded choices and live checks."""

import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.witness import roll_back

from .fleet import Fleet, Node, Unexpected
from .record import Fault, Record
from .recorder import served_version, wait_until
from .survey import Survey


def copy_directory(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
    # A later power loss may take only what the node itself left unsynced.
    subprocess.run(["sync", *target.rglob("*"), target, target.parent], check=True)


def roll_back_state(source: Path, target: Path) -> None:
    """As a snapshot of the volume would: the witness has its old bytes, and nothing shows a copy."""
    for witness in source.glob("*.witness"):
        roll_back(target / witness.name, witness.read_bytes())


class Stage:
    def __init__(self, fleet: Fleet, record: Record, survey: Survey, hold_s: float) -> None:
        self.fleet, self.record, self.survey, self.hold_s = fleet, record, survey, hold_s
        self.random = random.Random(record.setup().seed)
        self._patience_s = record.setup().stall_limit_s
        self._bearer = ""  # the token that signed the last ticket

    def follower(self) -> Node:
        return self.random.choice(self.fleet.followers)

    def relay(self) -> Node:
        return self.random.choice([node for node in self.fleet.followers if node.relays])

    def any_node(self) -> Node:
        return self.fleet.primary if self.random.random() < 0.4 else self.follower()

    def note(self, node: Node, kind: str) -> None:
        self.record.append("run", Fault(time.monotonic(), node.name, kind))

    @contextmanager
    def outage(self, expected: bool = True) -> Iterator[None]:
        """Marks a time in which commits may have to wait."""
        primary = self.fleet.primary
        if expected:
            self.note(primary, "outage")
        yield
        if expected:
            self.note(primary, "healed")

    def hold(self) -> None:
        """Lets a fault last: mostly briefly, sometimes past the fleet's timeouts."""
        time.sleep(self.hold_s * self.random.choice([0.1, 0.3, 1, 1, 3]) * self.random.uniform(0.5, 1.5))

    def expect(self, promise: str, text: str, condition: Callable[[], object]) -> None:
        def holds() -> object:
            for node in self.fleet.nodes:
                if node.process and node.process.poll() is not None:
                    raise Unexpected("crash", f"{node.name} exited with status {node.process.returncode}")
            return condition()

        if not wait_until(holds, self._patience_s):
            raise Unexpected(promise, f"not within {self._patience_s:.0f} s: {text}")

    def expect_commits(self, why: str) -> None:
        goal = self.survey.commit_count() + 200
        self.expect("P7", f"commits go on {why}", lambda: self.survey.commit_count() >= goal)

    def expect_forwarding(self) -> None:
        setup = self.record.setup()
        for writer in filter(setup.forwarder_of, range(setup.keyspace.writers)):
            goal = self.survey.commit_count_of(writer) + 50
            text = f"commits go through {setup.forwarder_of(writer)}"
            self.expect("forwarding", text, lambda: self.survey.commit_count_of(writer) >= goal)

    def expect_serving(self, node: Node, promise: str, why: str) -> None:
        self.expect(promise, f"{node.name} serves {why}", lambda: served_version(node.address) is not None)

    def expect_caught_up(self, *nodes: Node, goal: int | None = None) -> None:
        least = goal or self.survey.newest_version()
        for node in nodes:
            text = f"{node.name} reaches version {least}"
            self.expect("converge", text, lambda: (served_version(node.address) or -1) >= least)

    def expect_up(self, node: Node) -> None:
        self.expect("protocol", f"{node.name} answers INFO", node.info)

    def expect_refusal(self, promise: str, *words: str | Path, environment: dict[str, str] = {}) -> str:
        """Returns the command's status and what it said."""
        try:
            self.fleet.run(*words, environment=environment)
        except Unexpected as refusal:
            return str(refusal).partition(" gave status ")[2]
        raise Unexpected(promise, f"not refused: {words}")

    def cut_off(self, node: Node) -> None:
        self.fleet.network.deaf.add(node.name)
        self.fleet.network.mute.add(node.name)

    def restart_offline(self, node: Node) -> int:
        """Returns the version that the follower is left at."""
        self.cut_off(node)
        node.kill()
        self.fleet.start(node)
        self.expect_serving(node, "P5", "after a plain restart with no link")
        return served_version(node.address) or 0

    def expect_delta_refused(self, node: Node, delta: Path) -> None:
        base = served_version(node.address)
        self.expect_refusal("P4", "delta", "apply", node.address, delta)
        if served_version(node.address) != base:
            raise Unexpected("P4", f"a refused delta moved {node.name} from version {base}")

    def ticket(self, node: Node) -> Path:
        path = self.fleet.root / "ticket"
        path.unlink(missing_ok=True)
        self.fleet.run("delta", "ticket", node.address, path)
        self._bearer = node.token_name
        return path

    def delta(self, ticket: Path) -> Path:
        path, primary = self.fleet.root / "delta", self.fleet.primary
        path.unlink(missing_ok=True)
        self.run_holder(primary, "delta", "make", primary.address, ticket, path, "--for", self._bearer)
        return path

    def backup(self, node: Node, name: str) -> Path:
        path = self.fleet.root / name
        path.unlink(missing_ok=True)
        self.run_holder(node, "backup", node.address, path)
        return path

    def spoiled(self, original: Path) -> Path:
        """A copy with one bit flipped, or cut short."""
        path, content = self.fleet.root / "spoiled", bytearray(original.read_bytes())
        place = self.random.randrange(len(content))
        content[place] ^= 1
        path.write_bytes(content if self.random.random() < 0.7 else content[:place])
        return path

    def run_holder(self, node: Node, *words: str | Path) -> str:
        """Runs a command that keeps a version. The readers' pins may have spent the budget for a while.

        That can turn away an export, which is one more pin. A backup or a delta file may always run
        beside pins, so only a transfer that the node was making at the time excuses its refusal.
        """
        deadline = time.monotonic() + self._patience_s
        while True:
            self.note(node, "backup")
            bodies, was_sending = node.info()["bodies_encoded"], node.sends_a_body()
            try:
                return self.fleet.run(*words)
            except Unexpected as failure:
                if "budget for old versions is spent" not in str(failure) or time.monotonic() > deadline:
                    raise
                transferred = was_sending or node.info()["bodies_encoded"] != bodies
                if words[0] != "export" and not transferred:
                    raise
                self.note(node, f"{words[0]} refused by the budget")
            time.sleep(0.5)

    def restore(self, node: Node, backup: Path | None) -> None:
        self.note(node, "restore")
        source = ["--from", str(backup)] if backup else []
        force = ["--force"] if (node.data / "primary.key").exists() else []
        self.run_maybe_twice("restore", *node.directories, *source, *force)

    def run_maybe_twice(self, *words: str | Path) -> None:
        if self.random.random() < 0.4:
            self.fleet.interrupt(self.random.random() ** 2 * 0.3, *words)
        self.fleet.run(*words)

    def erase(self, node: Node, witness_too: bool) -> None:
        shutil.rmtree(node.data, ignore_errors=True)
        if witness_too:
            shutil.rmtree(node.state, ignore_errors=True)
        self.note(node, "replace" if witness_too else "wipe")

    @contextmanager
    def hidden_primary(self) -> Iterator[Node]:
        """Runs the stopped primary out of the writers' sight, with every follower level with it."""
        primary = self.fleet.hidden(self.fleet.primary)
        self.fleet.start(primary, as_primary=True)
        try:
            self.expect_serving(primary, "P1", "after a clean stop")
            self.expect_caught_up(*self.fleet.followers, goal=served_version(primary.address))
            yield primary
            self.expect_serving(primary, "P1", "after a restart")
            primary.stop()
        finally:
            primary.kill()

    def ship_last_commits(self) -> None:
        with self.hidden_primary():
            pass

    def age(self, node: Node) -> tuple[Path, Path]:
        """Copies a node's data and witness, lets it move on, and leaves it killed."""
        copies = node.home / "old-data", node.home / "old-state"
        node.kill()
        copy_directory(node.data, copies[0])
        copy_directory(node.state, copies[1])
        self.fleet.start(node)
        self.expect_commits("after a restart")
        self.hold()
        self.expect_caught_up(node)
        time.sleep(2.0)  # For the witness, and the primary's record of this node, to follow.
        node.kill()
        return copies
