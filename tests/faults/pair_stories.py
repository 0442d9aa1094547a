"""Courses of events that several scripts about a pair share."""
import threading
import time

from faults import CONTROL, read
from pair_rig import Site, follow, is_up, must
from rig import Client, Err, encode, finish


def lose_the_primary(site):
    """Each other member is told to take over, until one does. They may refuse, but must lose nothing."""
    site.first.kill()
    any(site.take_over(member, may_refuse=True) for member in site.members[1:] if is_up(member))


def standby_goes_back(prepare, meets_primary=False):
    """A standby confirms commits, and goes back to an earlier state. The primary is lost, and later returns.
    This happens in a pair, and in a group of three whose other standby was cut off from those commits.

    `prepare(site, node)` returns the function that sets it back. With `meets_primary`, it then begins to
    catch up over a slow link before the primary is lost. CONTROL=1 only restarts it.
    """
    for size in 2, 3:
        site = Site(size, spoiled=True)
        go_back = prepare(site, site.last)
        if size == 3:
            site.wiring.cut(site.standby)
        site.follower("newcomer")
        site.commit(site.first, 200, 25_000 if meets_primary else 8)
        site.last.kill()
        if not meets_primary:
            site.first.kill()
        if not CONTROL:
            go_back()
        site.wiring.rates[site.last] = 100_000
        site.last.start()
        time.sleep(4 * meets_primary)
        reunite_standbys(site)
        lose_the_primary(site)
        site.close()
    finish(True, "no acknowledged commit was lost")


def reunite_standbys(site):
    """Kills the primary, and drops what the cut links still hold of it."""
    site.first.kill()
    site.wiring.reset()
    site.wiring.heal()


def acknowledges_nothing(site, seconds=20):
    """For the primary that a takeover has replaced."""
    must(is_up(site.first), f"the old primary does not run: {site.first.tail()}")
    must(not (made := site.offer(site.first, seconds)), f"the replaced primary acknowledged {made} commits")


def follower_returns_to_the_old_primary(prepare):
    """The primary is cut off, and the standby takes over. A depot follows it, and is stopped and set back by
    the function that `prepare(site, depot)` returned. It comes up where it reaches only the old primary.
    CONTROL=1 only restarts it there.
    """
    site = Site()
    ashore = site.link(site.first)
    depot = site.follower("depot", ashore, site.standby)
    go_back = prepare(site, depot)
    assert depot.reaches(site.commit(site.first), 20)
    ashore.cut = True
    site.wiring.cut(site.standby)
    site.take_over(site.standby)
    assert depot.reaches(site.commit(site.standby), 40)
    depot.stop()
    if not CONTROL:
        go_back()
    follow(depot, site.first, options=("--source", site.first.addr))
    acknowledges_nothing(site)
    depot.stop()
    follow(depot, *site.members)
    site.finish()


def commits_cross_a_link_that_drops(rate, count=1000):
    """The members' link carries `rate` bytes a second with a round trip of 600 ms, and is reset every 7 s.
    A client pipelines `count` commits with IDs, and resends any that is refused. All must be acknowledged
    within 40 s. CONTROL=1 leaves the link wide.
    """

    def drop():
        while True:
            site.wiring.reset()
            time.sleep(7)

    site = Site()
    site.wiring.rates, site.wiring.round_trip = dict.fromkeys(site.members, 0 if CONTROL else rate), 0.6
    threading.Thread(target=drop, daemon=True).start()
    left, end = range(count), time.time() + 40
    while left and time.time() < end:
        client = Client(site.first.port, max(0.1, end - time.time()))
        client.sock.sendall(b"".join(encode(["COMMIT", "ID", n, "SINCE", 1, "PUT", n % 10, n]) for n in left))
        try:
            left = [n for n in left if isinstance(client.reply(), Err)]
        except TimeoutError:
            break
        time.sleep(0.5)
    must(not left, f"{len(left)} of {count} commits are left: {site.first.status()['state_reason']}")
    finish(True, f"all {count} commits were acknowledged")


class Burst:
    """Pipelined commits with IDs, which must all be acknowledged."""

    def __init__(self, node, count=20_000, keys=20_000):
        since = read(node, "box")[0]
        self.requests = [
            encode(["COMMIT", "ID", f"scan-{n}", "SINCE", since, "PUT", f"box/{n % keys}", n])
            for n in range(count)
        ]
        self.versions = self.answers(node)
        refused = [reply for reply in self.versions if isinstance(reply, Err)]
        must(not refused, f"{len(refused)} of {count} commits were refused: {refused[:1]}")

    def answers(self, node):
        client = Client(node.port, 60)
        threading.Thread(target=client.sock.sendall, args=[b"".join(self.requests)], daemon=True).start()
        return [client.reply() for _ in self.requests]

    def resend(self, node):
        other = [again for again, first in zip(self.answers(node), self.versions) if again != first]
        must(not other, f"{len(other)} of {len(self.versions)} resends got another answer, as {other[:1]}")


class Thief:
    """A follower with a token of its own."""

    def __init__(self, site):
        self.site, self.node, self.token = site, site.node("thief"), f"{site.root}/stolen.token"
        with open(self.token, "wb") as file:
            file.write(site.first.call("TOKEN", "ISSUE", "stolen"))
        assert self.call(site.first).reaches(site.commit(site.first), 20)
        self.node.stop()

    def call(self, member):
        self.node.stop()
        self.node.args = ["follower", "--primary", member.addr, "--token-file", self.token]
        return self.node.start()

    def revoke(self, member):
        """Whether the member acknowledged that."""
        return member.call("TOKEN", "REVOKE", "stolen", timeout=8) == b"OK"

    def gets_nothing_from(self, member):
        version = self.site.commit(member)
        must(not self.call(member).reaches(version, 15), f"{member.name} feeds the revoked token")
