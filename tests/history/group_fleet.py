"""A fleet whose first nodes are the members of a group, with three real etcd servers."""

import os
import shutil
import subprocess
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from .etcd import Etcd
from .fleet import Fleet, Node

ETCD = "etcd"  # Its name in the network.


class GroupFleet(Fleet):
    def __init__(self, binary: Path, root: Path, members: int, relays: int, followers: int) -> None:
        super().__init__(binary, root, members - 1 + relays, followers, 0)
        self.members = self.nodes[:members]
        self.etcd = Etcd(root, lambda: f"127.0.0.1:{self._reserve_port()}", 3)
        self._etcd_urls: dict[str, str] = {}

    @property
    def standbys(self) -> list[Node]:
        return [node for node in self.members if node is not self.primary]

    def create(self, page_size: int) -> None:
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
        words: Sequence[str | Path] = [
            *("primary", *node.directories, "--name", node.name, "--cache-mb", "32"),
            *("--listen", node.address, "--http", node.http_address),
            *("--fleet-listen", f"127.0.0.1:{node.fleet_port}", "--advertise", node.fleet_address),
            *("--etcd", self._etcd_urls[node.name], "--group", "history", "--key-file", self.key),
            *("--proxy", node.proxy),
        ]
        with (node.home / "log").open("ab") as log:
            node.process = subprocess.Popen(
                [self.binary, *words], stdout=log, stderr=log, env=os.environ | self.environment | environment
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
