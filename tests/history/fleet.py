"""A primary, relays and followers as real processes on this machine, joined by proxies."""

import json
import os
import shutil
import signal
import socket
import subprocess
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from .proxy import Network
from .resp import Connection

MAX_CHILDREN = 2
CACHE_MB = 32
_COMMAND_TIMEOUT_S = 300


class Unexpected(Exception):
    """The system did not do what its manual says."""

    def __init__(self, promise: str, text: str) -> None:
        super().__init__(text)
        self.promise = promise


@dataclass
class Node:
    name: str
    home: Path
    address: str
    http_address: str
    fleet_port: int
    relays: bool
    witness_on_disk: bool
    fleet_address: str = ""
    proxy: str = ""
    token_name: str = "join"
    process: subprocess.Popen[bytes] | None = None

    @property
    def disk(self) -> Path:
        return self.home / "disk"

    @property
    def data(self) -> Path:
        return self.disk / "data"

    @property
    def state(self) -> Path:
        """Some witnesses share the data's disk, and so its power losses. The others stay exact."""
        return (self.disk if self.witness_on_disk else self.home) / "state"

    @property
    def directories(self) -> list[str | Path]:
        return [self.data, "--state-dir", self.state]

    def info(self) -> dict[str, str]:
        with Connection(self.address, 5.0) as link:
            return link.info()

    def status(self) -> dict[str, Any]:
        with Connection(self.address, 5.0) as link:
            return dict(json.loads(link.call("STATUS", "FLEET")))

    def memory(self) -> dict[str, Any]:
        with Connection(self.address, 5.0) as link:
            return dict(json.loads(link.call("STATUS", "MEMORY")))

    def versions_below(self) -> dict[str, int]:
        return {row["name"]: row["version"] for row in self.status()["fleet"] if row["state"] != "absent"}

    def sends_a_body(self) -> bool:
        status = self.status()
        fed = [row for row in status["fleet"] if row["source"] == status["name"] and row["state"] != "absent"]
        return any(row["transfer"]["kind"] != "none" for row in fed)

    def send_signal(self, number: signal.Signals) -> None:
        assert self.process
        self.process.send_signal(number)

    def kill(self) -> None:
        process, self.process = self.process, None
        if process:
            died = process.poll()
            process.kill()
            process.wait()
            if died is not None:
                raise Unexpected("crash", f"{self.name} had exited by itself with status {died}")

    def stop(self) -> None:
        process = self.process
        assert process
        process.terminate()
        with suppress(subprocess.TimeoutExpired):
            process.wait(60)
        if process.returncode != 0:
            raise Unexpected("crash", f"{self.name} answered SIGTERM with status {process.returncode}")
        self.process = None

    def owns(self, socket_name: str) -> bool:
        process = self.process
        with suppress(OSError):
            for descriptor in Path(f"/proc/{process.pid}/fd").iterdir() if process else ():
                with suppress(OSError):
                    if os.readlink(descriptor) == socket_name:
                        return True
        return False


class Fleet:
    def __init__(self, binary: Path, root: Path, relays: int, followers: int) -> None:
        self.binary, self.root = binary, root
        self.key = root / "primary.key"
        self.network = Network(lambda name: next((n.name for n in self._all() if n.owns(name)), None))
        self.environment: dict[str, str] = {}  # For every node.
        self.names_relays = True  # In --primary. The manual's followers are given only the primary.
        self.nodes: list[Node] = []
        self._hidden: list[Node] = []
        self._reserved: list[socket.socket] = []
        for index in range(1 + relays + followers):
            name, port = f"n{index}", self._reserve_port()
            address, http_address = (f"127.0.0.1:{self._reserve_port()}" for _ in range(2))
            node = Node(name, root / name, address, http_address, port, index <= relays, index % 2 == 0)
            node.disk.mkdir(parents=True)
            self.nodes.append(node)
        self.primary = self.nodes[0]

    @property
    def followers(self) -> list[Node]:
        return [node for node in self.nodes if node is not self.primary]

    def _all(self) -> list[Node]:
        return self.nodes + self._hidden

    def _reserve_port(self) -> int:
        """A socket that is bound but does not listen keeps the port for a node, even while that is down."""
        holder = socket.socket()
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        self._reserved.append(holder)
        return int(holder.getsockname()[1])

    def hidden(self, node: Node) -> Node:
        """The same node at a client address that the recorder does not know."""
        self._hidden.append(
            replace(node, address=f"127.0.0.1:{self._reserve_port()}", http_address="", process=None)
        )
        return self._hidden[-1]

    def token(self, name: str) -> Path:
        return self.root / f"{name}.token"

    def foreign_key(self) -> Path:
        """The key of another database."""
        data = self.root / "foreign"
        if not data.exists():
            self.run("init", data, "--state-dir", self.root / "foreign-state")
        return data / "primary.key"

    def create(self, page_size: int) -> None:
        for node in self.nodes:
            node.fleet_address = self.network.front(node.name, node.fleet_port)
        for node in self.nodes[1::2]:
            node.proxy = self.network.http_proxy(node.name)
        self.run("init", *self.primary.directories, "--page-size", str(page_size))
        shutil.copy(self.primary.data / "primary.key", self.key)
        shutil.copy(self.primary.data / "join.token", self.token("join"))
        for node in self.nodes:
            self.start(node)

    def start(
        self,
        node: Node,
        as_primary: bool = False,
        pace: str = "",
        cache_mb: int = CACHE_MB,
        options: Sequence[str] = (),
        environment: dict[str, str] = {},
    ) -> None:
        words: list[str | Path] = [*node.directories, "--listen", node.address, "--cache-mb", str(cache_mb)]
        words += ["--http", node.http_address] if node.http_address else []
        if node.relays:
            words += ["--fleet-listen", f"127.0.0.1:{node.fleet_port}", "--max-children", str(MAX_CHILDREN)]
        if as_primary or node is self.primary:
            words = ["primary", *words]
        else:
            named = self.nodes if self.names_relays else [self.primary]
            sources = ",".join(other.fleet_address for other in named if other.relays and other is not node)
            words = [
                "follower",
                *words,
                "--name",
                node.name,
                "--token-file",
                self.token(node.token_name),
                "--primary",
                sources,
            ]
            words += ["--plain-reads"]
            words += ["--advertise", node.fleet_address] if node.relays else []
            words += ["--pace", pace or "300ms"] if pace or node is self.nodes[-1] else []
        words += ["--proxy", node.proxy] if node.proxy else []
        with (node.home / "log").open("ab") as log:
            node.process = subprocess.Popen(
                [self.binary, *words, *options],
                stdout=log,
                stderr=log,
                env=os.environ | self.environment | environment,
            )

    def run(self, *words: str | Path, environment: dict[str, str] = {}) -> str:
        """Returns what the command said on stderr."""
        done = subprocess.run(
            [self.binary, *words],
            capture_output=True,
            timeout=_COMMAND_TIMEOUT_S,
            env=os.environ | environment,
        )
        if done.returncode:
            output = (done.stdout + done.stderr).decode(errors="replace")[-600:]
            command = " ".join(map(str, words))
            raise Unexpected("commands", f"tidemark {command} gave status {done.returncode}: {output}")
        return done.stderr.decode()

    def interrupt(self, after_s: float, *words: str | Path) -> None:
        """Runs a command, and kills it if it takes that long."""
        with suppress(subprocess.TimeoutExpired):
            subprocess.run([self.binary, *words], capture_output=True, timeout=after_s)

    def destroy(self) -> None:
        for node in self._all():
            with suppress(Unexpected):
                node.kill()
            self.network.heal(node.name)
        self.network.close()
        for holder in self._reserved:
            holder.close()
