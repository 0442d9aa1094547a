"""The nodes and commands of one test, in one scratch directory."""

import os
import subprocess
from pathlib import Path

from history.etcd import Etcd

from .archiver import Archiver
from .group import Group, Pair
from .node import Node, free_address, release_addresses
from .programs import run_program
from .wiring import Wiring

ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("TIDEMARK_BINARY", ROOT / "build" / "tidemark")).resolve()
PREVIOUS_RELEASE = Path(os.environ.get("TIDEMARK_PREVIOUS", ROOT / "build/release-0.5.0/build/tidemark"))


class Lab:
    def __init__(self, directory):
        self.directory = directory
        self.nodes = []
        self._etcds = []
        self._wirings = []

    def run(
        self, *words, expect=0, text=True, timeout=300, file_size_limit=None, binary=BINARY, **run_options
    ):
        """Runs a tidemark command to its end. `expect` is its exit code, or None for any."""
        command = [str(word) for word in (binary, *words)]
        if file_size_limit:
            command = ["prlimit", f"--fsize={file_size_limit}", *command]
        done = subprocess.run(
            command, cwd=self.directory, capture_output=True, text=text, timeout=timeout, **run_options
        )
        assert expect in (None, done.returncode), f"{command} exited with {done.returncode}:\n{done.stderr}"
        return done

    def run_on(self, node, command, *words, **run_options):
        """Runs a command, such as verify, on a stopped node's directory."""
        done = self.run(command, node.directory, "--state-dir", node.state_dir, *words, **run_options)
        if "token confirm" in str(done.stdout):
            node.confirms_at_start = True
        return done

    def refusal_to_start(self, node, expect=2):
        """What a node says as it exits instead of serving."""
        return self.run(*node.command()[1:], expect=expect, timeout=60).stderr

    def certificate(self, name):
        """Makes NAME.crt, self-signed for 127.0.0.1, and NAME.key, and returns both paths."""
        cert, key = self.directory / f"{name}.crt", self.directory / f"{name}.key"
        make = (
            f"openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -addext subjectAltName=IP:127.0.0.1"
        )
        run_program(*make.split(), "-out", cert, "-keyout", key)
        return cert, key

    def etcd(self, count=1, **options):
        self._etcds.append(Etcd(self.directory, free_address, count, **options))
        return self._etcds[-1].start()

    def group(self, *options, size=3, **more):
        """Founds a group with an etcd of its own, and returns once every member counts, if any."""
        group = Group(self, self.etcd(more.pop("etcd_servers", 1)), options, **more)
        if size == 0:
            return group
        group.found(self.primary(name="m1", start=False))
        for number in range(2, size + 1):
            group.join(f"m{number}")
        group.wait_whole()
        return group

    def pair(self, *options, size=2, round_trip=None, **more):
        """Founds a group without etcd, and returns once every member counts, if any.

        With a `round_trip` in seconds, even 0, its `wiring` can cut or delay the links between members.
        """
        pair = Pair(self, options, None if round_trip is None else self.wiring(round_trip), **more)
        if size == 0:
            return pair
        founder = self.primary(name="m1", start=False)
        return pair.form(founder, *(self.member(f"m{number}") for number in range(2, size + 1)))

    def wiring(self, round_trip):
        self._wirings.append(Wiring(round_trip))
        return self._wirings[-1]

    def member(self, name):
        """An empty machine, for a group to enlist."""
        return self.add("primary", name, (), False, None)

    def primary(self, *options, name="primary", http=False, start=True, client_options=None):
        """Creates a database and serves it. `client_options` are redis-py's, such as a password."""
        node = self.add("primary", name, options, http, client_options)
        node.fleet_address = free_address()
        self.run_on(node, "init")
        return node.start() if start else node

    def follower(
        self,
        primary,
        *options,
        name=None,
        token_file=None,
        source=None,
        relay=False,
        http=False,
        start=True,
        client_options=None,
    ):
        """`source` replaces the primary's fleet address, say with a proxy's or a relay's."""
        name = name or f"follower{len(self.nodes)}"
        options += ("--name", name, "--primary", source or primary.fleet_address)
        options += ("--token-file", token_file or primary.token_file)
        node = self.add("follower", name, options, http, client_options)
        node.fleet_address = free_address() if relay else None
        return node.start() if start else node

    def archiver(self, source, *options):
        self.nodes.append(Archiver(BINARY, self.directory / "archive", source.address, options))
        return self.nodes[-1].start()

    def add(self, role, name, options, http, client_options):
        node = Node(BINARY, role, self.directory / name, options, client_options)
        node.http_address = free_address() if http else None
        self.nodes.append(node)
        return node

    def close(self):
        """Stops every node, and fails if one had crashed or does not exit cleanly."""
        try:
            for node in reversed(self.nodes):
                if node.process:
                    node.stop()
        finally:
            for node in self.nodes:
                if node.process:
                    node.kill()
                if node.log_path.exists():
                    print(f"--- {node.log_path}\n{node.log()[-4000:]}")
            for etcd in self._etcds:
                etcd.kill()
            for wiring in self._wirings:
                wiring.close()
            release_addresses()
