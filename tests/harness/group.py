"""The members of a group. Each has HTTP."""

import base64
import shutil

import redis

from .node import free_address, wait_until


def _false_if_closed(condition):
    """A primary closes its connections as it steps down."""

    def guarded(*arguments):
        try:
            return condition(*arguments)
        except redis.ConnectionError:
            return False

    return guarded


class Group:
    NAME = "north"

    def __init__(self, lab, etcd, options=(), client_options=None):
        self.etcd = etcd
        self.members = []
        self.key_file = lab.directory / "group.key"
        self.token_file = lab.directory / "group.token"
        self._lab = lab
        self._options = ["--group", self.NAME, *map(str, options)]
        self._client_options = client_options or {}

    @property
    def fleet_address(self):
        """So that a group can stand for the primary in Lab.follower."""
        return ",".join(member.fleet_address for member in self.members)

    @property
    def addresses(self):
        return ",".join(member.address for member in self.members)

    def found(self, primary):
        """Starts a stopped primary as the first member."""
        shutil.copy(primary.key_file, self.key_file)
        shutil.copy(primary.token_file, self.token_file)
        return self.enlist(primary)

    def join(self, name):
        return self.enlist(self._lab.member(name), "--key-file", self.key_file)

    def enlist(self, node, *options):
        node.role, node.client_options = "primary", self._client_options
        node.fleet_address = node.fleet_address or free_address()
        node.http_address = node.http_address or free_address()
        node.options = [*self._way_to_others(node), *self._options, "--name", node.name, *map(str, options)]
        self.members.append(node)
        return node.start()

    def _way_to_others(self, node):
        return ["--etcd", self.etcd.urls]

    def delete_record(self):
        key = base64.b64encode(f"/tidemark/{self.NAME}".encode()).decode()
        self.etcd.servers[0].post("kv/deleterange", key=key)

    def _awake(self):
        return [member for member in self.members if member.running and not member.is_frozen()]

    def primary(self):
        @_false_if_closed
        def leads(member):
            info = member.info()
            return (info["role"], info["state"], info["group_has_majority"]) == ("primary", "serving", "1")

        return wait_until(lambda: next(filter(leads, self._awake()), None), "a primary")

    def standbys(self):
        primary = self.primary()
        return [member for member in self._awake() if member is not primary]

    def wait_whole(self):
        """Until exactly these members count, and all are in touch with one primary."""

        @_false_if_closed
        def whole():
            primary = self.primary()
            rows = [row for row in primary.status()["members"] if row["counts"]]
            return (
                sorted(row["name"] for row in rows) == sorted(member.name for member in self.members)
                and all(row.get("reachable") for row in rows)
                and all(member.info()["group_primary"] == primary.address for member in self.members)
                and all(member.info()["group_members"] == str(len(rows)) for member in self.members)
            )

        wait_until(whole, "every member to count")


class Pair(Group):
    """A group without etcd. `listed` is the --members of those that are enlisted from now on."""

    def __init__(self, lab, options=(), wiring=None, client_options=None):
        super().__init__(lab, None, options, client_options)
        self.wiring = wiring
        self.listed = []

    def form(self, founder, *others):
        """Starts a stopped primary and other stopped nodes as its members, and waits until all count."""
        for node in others:
            node.fleet_address = node.fleet_address or free_address()
        self.listed = [node.fleet_address for node in (founder, *others)]
        self.found(founder)
        for node in others:
            self.enlist(node)
        self.wait_whole()
        return self

    def _way_to_others(self, node):
        if node.fleet_address not in self.listed:
            self.listed.append(node.fleet_address)
        proxy = self.wiring.options_for(node, node.fleet_address) if self.wiring else []
        return ["--members", ",".join(self.listed), "--key-file", str(self.key_file), *proxy]

    def join(self, name):
        return self.enlist(self._lab.member(name))
