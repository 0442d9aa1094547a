"""Starts the members of a group, with etcd or without, for the scripts beside it."""
import atexit
import json
import os
import subprocess

from harness.wiring import Wiring
from rig import BIN, OWNER, TMP, Err, Node, free_port, until

ETCDS = []


@atexit.register
def end_etcds():
    if os.getpid() == OWNER:
        for each in ETCDS:
            each.kill()


class Etcd:
    def __init__(self):
        self.url, self.peer = f"http://127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}"
        self.dir, self.proc = f"{TMP}/etcd{len(ETCDS)}", None
        ETCDS.append(self)
        self.start()

    def start(self):
        self.proc = subprocess.Popen(
            [
                "etcd",
                "--name",
                "e",
                "--data-dir",
                self.dir,
                "--listen-client-urls",
                self.url,
                "--advertise-client-urls",
                self.url,
                "--listen-peer-urls",
                self.peer,
                "--initial-advertise-peer-urls",
                self.peer,
                "--initial-cluster",
                f"e={self.peer}",
                "--heartbeat-interval",
                "20",
                "--election-timeout",
                "200",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        assert until(lambda: self.ctl("get", "x")[0] == 0, 30, 0.1), "etcd did not start"

    def ctl(self, *words):
        done = subprocess.run(
            ["etcdctl", "--endpoints", self.url, "--command-timeout", "1s", *words],
            capture_output=True,
            text=True,
            env={**os.environ, "ETCDCTL_API": "3"},
        )
        return done.returncode, done.stdout

    def kill(self):
        if self.proc and self.proc.poll() is None:
            self.proc.kill()
            self.proc.wait()


def command(*words, timeout=60):
    done = subprocess.run(
        [BIN, *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout
    )
    return done.returncode, done.stdout.strip()


class Group:
    """With etcd, and no list. A `size` of 1 starts the founder, which waits until a second is enlisted."""

    def __init__(self, size=3, init=(), options=("--cache-mb", 64), name="north", founder=None):
        self.etcd, self.name, self.options, self.members = Etcd(), name, options, []
        if size:
            self.enlist(founder or Node("m1").init(*init))
            for number in range(2, size + 1):
                self.enlist(Node(f"m{number}"))
            assert size == 1 or self.whole(), "the group did not form"

    def enlist(self, node, *more):
        if node not in self.members:
            self.members.append(node)
        return node.primary(
            "--etcd",
            self.etcd.url,
            "--group",
            self.name,
            "--key-file",
            f"{TMP}/primary.key",
            *self.options,
            *more,
        )

    def found_again(self, survivor):
        """Under another name, with a new second member."""
        self.name, self.members = "south", []
        self.enlist(survivor), self.enlist(Node("second"))

    @property
    def addrs(self):
        return ",".join(member.addr for member in self.members)

    def leader_now(self, among=None):
        for member in among or self.members:
            if member.proc and member.proc.poll() is None:
                reply = member.call("STATUS", timeout=1)
                status = {} if isinstance(reply, Err) else json.loads(reply)
                if status.get("role") == "primary" and status.get("state") in ("serving", "waiting"):
                    return member

    def primary(self, seconds=15, among=None):
        return until(lambda: self.leader_now(among), seconds)

    def standbys(self):
        primary = self.primary()
        return [member for member in self.members if member is not primary]

    def whole(self, seconds=30):
        def test():
            if not (primary := self.leader_now()):
                return False
            others = [member.status() for member in self.members if member is not primary]
            # Last, since its rows are out of date until it has heard from a member that restarted.
            own = primary.status()
            rows = own.get("members", [])
            return (
                (own.get("role"), own.get("state")) == ("primary", "serving")
                and len(rows) == len(self.members)
                and all(row["counts"] and row.get("reachable") for row in rows)
                and all(other.get("state") == "in_step" for other in others)
                # One that has just been thawed may not yet know that it was passed over.
                and all(other["term"] == own["term"] for other in others)
            )

        return until(test, seconds)

    def lead_from(self, member):
        """After a restart of all, any of them may have been elected."""
        assert self.whole()
        if self.primary() is not member:
            code, said = command("switchover", f"127.0.0.1:{member.port}", "--to", member.name)
            assert code == 0 and self.whole(), said

    def describe(self):
        for member in self.members:
            s = member.status()
            print(
                f"  {member.name}: {s.get('role')} {s.get('state')} version {s.get('version')} term"
                f" {s.get('term')} {s.get('state_reason', '')}"
                if s
                else f"  {member.name}: down, exit {member.proc.poll()}"
            )


class Pair(Group):
    """A group without etcd: two members, or `size`. It returns once all count.

    `nodes` are stopped nodes to use instead of new ones, of which the first holds the database.
    With a `round_trip` in seconds, even 0, `wiring` can cut or delay the links between the members.
    """

    def __init__(self, size=2, init=(), options=("--cache-mb", 64), name="north", nodes=(), round_trip=None):
        self.name, self.options = name, options
        self.wiring = None if round_trip is None else Wiring(round_trip)
        self.members = list(nodes) or [Node("m1").init(*init), *(Node(f"m{n}") for n in range(2, size + 1))]
        for node in self.members:
            self.enlist(node)
        assert self.whole(), "the group did not form"

    def enlist(self, node, *more, instead_of=None):
        """Starts a member. A new one is added to its own --members, or takes the place of another there."""
        if instead_of:
            self.members[self.members.index(instead_of)] = node
        elif node not in self.members:
            self.members.append(node)
        joining = ["--group", self.name, "--members", self.addrs, "--key-file", f"{TMP}/primary.key"]
        proxy = self.wiring.options_for(node, node.addr) if self.wiring else []
        return node.primary(*joining, *proxy, *self.options, *more)


def dissolve(last, other):
    """Ends a pair, and leaves `last` stopped with a single primary's directory."""
    other.stop()
    assert takeover(last)[0] == 0
    last.stop()
    code, said = command("group", "dissolve", last.dir, "--state-dir", last.state)
    assert code == 0, said
    return said


def takeover(node, *more):
    """The exit code and the words of `tidemark takeover` on that member."""
    return command("takeover", f"127.0.0.1:{node.port}", *more)
