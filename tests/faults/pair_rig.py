"""A pair and its followers, with a record of what was acknowledged."""
import itertools
import os
import re
import shutil
import signal
import tempfile
import time

from faults import Disk, Link, copy_out, read, sh
from group_rig import Pair, command, takeover
from rig import BIN, TMP, Node, finish, until


def must(right, figure):
    if not right:
        finish(False, figure)


def is_up(node):
    return node.proc is not None and node.proc.poll() is None


def follow(node, *sources, options=(), program=None, relays=True):
    """Starts a follower of those nodes or links."""
    node.program, node.relays = [program] if program else [], relays
    return node.follower(",".join(source.addr for source in sources), "--cache-mb", 16, *options)


def upgrade(node):
    node.stop()
    node.program = []
    return node.start()


def start_as_member(node, members, wiring=None):
    addresses = ",".join(member.addr for member in members)
    options = ["--group", "north", "--members", addresses, "--key-file", f"{TMP}/primary.key"]
    return node.primary(*options, "--cache-mb", 16, *(wiring.options_for(node, node.addr) if wiring else []))


def back_up(node):
    path = f"{tempfile.mkdtemp(dir=TMP)}/backup"
    sh(*(node.program or [BIN]), "backup", f"127.0.0.1:{node.port}", path)
    return path


def restore(node, *options):
    code, said = node.tool("restore", *options)
    assert code == 0, said


def refuses_restore(member, *options):
    code, said = member.tool("restore", *options)
    must(code != 0 and "is a member's" in said, f"restore on a member exits {code}: {said}")


def restore_member(member, backup):
    """The operator is refused at first, and so deletes its data directory."""
    refuses_restore(member, "--from", backup)
    shutil.rmtree(member.dir)
    restore(member, "--from", backup)


def wipe(node):
    shutil.rmtree(node.dir)
    shutil.rmtree(node.state)


def damage(path):
    with open(path, "r+b") as file:
        file.write(os.urandom(min(512, os.path.getsize(path))))


def fill(disk):
    """Leaves no free block. Returns a function that gives the room back."""
    to_the_brim = "cat /dev/zero > a; sync -f .; while head -c 1024 /dev/zero >> b; do sync b; done; true"
    sh("sh", "-c", f"cd {disk.root} && {{ {to_the_brim}; }}")
    return lambda: sh("rm", "-f", f"{disk.root}/a", f"{disk.root}/b")


class Ledger:
    def __init__(self):
        self.acknowledged, self.numbers = {}, itertools.count()

    def send(self, node, size=8, timeout=30):
        key, value = f"cargo/{next(self.numbers):05}", os.urandom(size)
        reply = node.call("COMMIT", "PUT", key, value, timeout=timeout)
        if isinstance(reply, int):
            self.acknowledged[key] = value
        return reply

    def commit(self, node, count=1, size=8):
        """These must be acknowledged. Returns the last version."""
        for _ in range(count):
            must(
                isinstance(reply := self.send(node, size), int), f"{node.name} answers a commit with {reply}"
            )
        return reply

    def offer(self, node, seconds=8):
        """Tries 200 commits, for longer than a seat takes to be away. Returns how many were acknowledged."""
        made, end = 0, time.time() + seconds
        while made < 200 and time.time() < end:
            if isinstance(self.send(node, timeout=max(0.1, end - time.time())), int):
                made += 1
            else:
                time.sleep(0.1)
        return made

    def goes_on(self, node, seconds=30):
        made = until(lambda: isinstance(self.send(node, timeout=3), int), seconds)
        must(made, f"{node.name} took no commit in {seconds} s: {node.status().get('state_reason')}")

    def is_held_by(self, node):
        acknowledged = dict(self.acknowledged)
        read(node, "cargo", 20)
        # Not must(): to spell out megabytes would hold up Python's other threads, and so the members' links.
        if not isinstance(reply := node.call("READ", *acknowledged), list):
            finish(False, f"{node.name} reads {reply}")
        lost = sum(held != value for held, value in zip(reply[2], acknowledged.values()))
        must(not lost, f"{node.name} lacks {lost} of {len(acknowledged)} acknowledged commits")

    def take_over(self, node, *options, may_refuse=False):
        """Whether the member took over. If so it must hold all that was acknowledged, and take commits."""
        code, said = takeover(node, *options)
        print(f"takeover on {node.name} exits {code}: {said}")
        must(code == 0 or (code == 6 and may_refuse), f"takeover exits {code}")
        if code == 0:
            self.commit(node)
            self.is_held_by(node)
        return code == 0


class Site(Pair, Ledger):
    """`first` begins as the primary. With `size` 3, `last` can confirm commits that `standby` lacks.

    The members whose numbers are in `on_disks` each have a `disk` of their own. `nodes` and `ledger` take up
    what was there before the pair. `spoiled` says that the script loses or puts back a member's files, after
    which alone `mend` may need an operator.
    """

    def __init__(self, size=2, on_disks=(), disk_mb=100, options=(), nodes=(), ledger=None, spoiled=False):
        ledger, self.spoiled = ledger or Ledger(), spoiled
        self.acknowledged, self.numbers = ledger.acknowledged, ledger.numbers
        self.root, self.followers, self.links = tempfile.mkdtemp(dir=TMP), [], []
        if not nodes:
            nodes = [self.node(f"m{n}", disk_mb * (n in on_disks)) for n in range(1, size + 1)]
            nodes[0].init()
        Pair.__init__(self, nodes=nodes, round_trip=0, options=("--cache-mb", 16, *options))
        self.first, self.standby, self.last = nodes[0], nodes[1], nodes[-1]
        self.commit(self.primary())

    def node(self, name, disk_mb=0):
        disk = disk_mb and Disk(f"{os.path.basename(self.root)}/{name}.disk", disk_mb)
        node = Node(name, disk.root if disk else self.root)
        node.disk = disk
        return node

    def link(self, node):
        self.links.append(Link(node))
        return self.links[-1]

    def follower(self, name, *sources, disk_mb=0, waits=True, **how):
        """Of the members, unless `sources` are given. Returns once it serves."""
        node = follow(self.node(name, disk_mb), *(sources or self.members), **how)
        if waits:
            assert node.reaches(1, 30), node.tail()
        self.followers.append(node)
        return node

    def image_of(self, node, *dirs):
        """Copies those of a node's directories while it is stopped. Returns what puts them back."""
        node.stop()
        put_back = copy_out(*dirs)
        node.start()
        assert self.whole()
        return put_back

    def stand_in(self, node, member):
        """Starts a node that lists its own address in place of that member's."""
        return start_as_member(node, [node if each is member else each for each in self.members], self.wiring)

    def hand_over(self, node):
        code, said = command("switchover", f"127.0.0.1:{node.port}", "--to", node.name)
        must(code == 0, f"switchover exits {code}: {said}")

    def help_past_a_stranger(self):
        """A member without its log has no vote. Only then the operator steps in, as status advises."""

        def advised():
            reasons = {member: member.status().get("state_reason", "") for member in self.members}
            if any(re.search("casts no vote|cannot help to choose", reason) for reason in reasons.values()):
                for member, reason in reasons.items():
                    if found := re.search("`tidemark takeover(.*?)` on this member", reason):
                        return member, *found[1].split()
                    if "Take over after a restart" in reason:
                        return member, "--force"

        if not self.whole(5) and (order := advised()):
            print(f"takeover {order[1:]} on {order[0].name}:", takeover(*order))

    def mend(self):
        """Ends every fault, and starts every member. All must come to hold every commit."""
        self.wiring.heal()
        self.wiring.rates, self.wiring.round_trip = {}, 0
        for link in self.links:
            link.cut, link.delay = False, 0
        for member in self.members:
            member.proc.send_signal(signal.SIGCONT) if is_up(member) else member.start()
        if self.spoiled:
            self.help_past_a_stranger()
        if not self.whole():
            self.describe()
            finish(False, "with every member back, not all count")
        version = self.commit(self.primary())
        for node in self.members + list(filter(is_up, self.followers)):
            must(node.reaches(version, 60), f"{node.name} stays behind: {node.tail()}")
            self.is_held_by(node)

    def close(self):
        self.mend()
        for node in self.members + self.followers:
            node.kill()

    def finish(self):
        self.close()
        finish(True, f"commits go on, and every node has the {len(self.acknowledged)} that were acknowledged")
