"""A fleet whose first nodes are the members of a group, with three real etcd servers or with none."""

import os
import shutil
import subprocess
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from .etcd import Etcd
from .fleet import Fleet, Node

ETCD, CLONE = "etcd", "clone"  # Their names in the network.


class GroupFleet(Fleet):
    def __init__(
        self, binary: Path, root: Path, members: int, relays: int, followers: int, etcd: bool
    ) -> None:
        super().__init__(binary, root, members - 1 + relays, followers)
        self.members = self.nodes[:members]
        self.etcd = Etcd(root, lambda: f"127.0.0.1:{self._reserve_port()}", 3 if etcd else 0)
        self.has_etcd = etcd
        self._etcd_urls: dict[str, str] = {}

    @property
    def standbys(self) -> list[Node]:
        return [node for node in self.members if node is not self.primary]

    def create(self, page_size: int) -> None:
        if self.has_etcd:
            self.etcd.start()
        ports = [int(server.url.rpartition(":")[2]) for server in self.etcd.servers]
        for node in self.members:
            routes = [self.network.route(node.name, ETCD, port) for port in ports]
            self._etcd_urls[node.name] = ",".join(f"http://{route}" for route in routes)
        for node in self.nodes:
            node.fleet_address = self.network.front(node.name, node.fleet_port)
            # The network then knows who calls without a lookup, which can outlast an election.
            node.proxy = self.network.http_proxy(node.name)
        self.run("init", *self.primary.directories, "--page-size", str(page_size))
        shutil.copy(self.primary.data / "primary.key", self.key)
        shutil.copy(self.primary.data / "join.token", self.token("join"))
        for node in self.nodes:
            self.start(node)

    def start(self, node: Node, environment: dict[str, str] = {}) -> None:
        if node not in self.members:
            return super().start(node, environment=environment)
        self._start_member(node, [], environment)

    def start_clone(self, original: Node, copies: Path) -> Node:
        """Runs copies of a member's directories under the same paths. Nobody calls it yet."""
        clone = self.hidden(original)
        clone.fleet_port, clone.http_address = self._reserve_port(), f"127.0.0.1:{self._reserve_port()}"
        clone.proxy = self.network.http_proxy(CLONE)
        script = 'mount --bind "$0/data" "$1" && mount --bind "$0/state" "$2" && shift 2 && exec "$@"'
        self._start_member(clone, ["unshare", "-rm", "sh", "-c", script, copies, clone.data, clone.state], {})
        return clone

    def _start_member(self, node: Node, wrapper: Sequence[str | Path], environment: dict[str, str]) -> None:
        addresses = ",".join(member.fleet_address for member in self.members)
        words: Sequence[str | Path] = [
            *("primary", *node.directories, "--name", node.name, "--cache-mb", "32"),
            *("--listen", node.address, "--http", node.http_address),
            *("--fleet-listen", f"127.0.0.1:{node.fleet_port}", "--advertise", node.fleet_address),
            *(("--etcd", self._etcd_urls[node.name]) if self.has_etcd else ("--members", addresses)),
            *("--group", "history", "--key-file", self.key),
            *("--proxy", node.proxy, "--plain-reads"),
        ]
        with (node.home / "log").open("ab") as log:
            node.process = subprocess.Popen(
                [*wrapper, self.binary, *words],
                stdout=log,
                stderr=log,
                env=os.environ | self.environment | environment,
            )

    def find_primary(self, among: Sequence[Node]) -> bool:
        """Sets `primary` to the one of these that takes commits, if any does."""
        for node in among:
            with suppress(OSError):
                info = node.info()
                if (info["role"], info["state"], info["group_has_majority"]) == ("primary", "serving", "1"):
                    self.primary = node
                    return True
        return False

    def is_whole(self) -> bool:
        if not self.find_primary(self.members):
            return False
        # For a moment, the primary still counts on a member that has just been killed.
        if any(node.info()["group_primary"] != self.primary.address for node in self.standbys):
            return False
        rows = self.primary.status()["members"]
        ready = sorted(row["name"] for row in rows if row["counts"] and row.get("reachable"))
        return len(rows) == len(ready) and ready == [node.name for node in self.members]

    def destroy(self) -> None:
        self.etcd.kill()
        self.network.severed.clear()
        super().destroy()
