"""Steps and verdicts of the scripts about seats and quorums."""
import rig
from command_rig import at
from group_rig import command
from pair_rig import must
from ship_rig import issue, set_slice


def seat_becomes(primary, node, seat):
    def rows():
        return primary.status().get("members", [])

    assert rig.until(lambda: any(row["name"] == node.name and row["seat"] == seat for row in rows()), 40)


def book(node, who):
    return node.call("COMMIT", "IFABSENT", "slot/12", "PUT", "slot/12", who, timeout=10)


def change_standby(site, primary, old):
    new = site.enlist(site.node("m3"))
    seat_becomes(primary, new, "confirmed")
    command("group", "remove", old.name, "--address", at(primary))
    old.stop()
    site.members.remove(old)
    assert site.whole()
    return new


def mend_links(site):
    site.wiring.reset()
    site.wiring.heal()


def finish_by_what_it_holds(primary, ledger, booked):
    """The primary must have every acknowledged commit, and so refuse to book the slot again."""
    again = book(primary, "second")
    must(isinstance(held := primary.call("READ", *ledger.acknowledged), list), f"{primary.name} reads {held}")
    lost = sum(value != wanted for value, wanted in zip(held[2], ledger.acknowledged.values()))
    rig.finish(
        lost == 0 and not isinstance(again, int),
        f"{primary.name} is the primary, and lacks {lost} of {len(ledger.acknowledged)} acknowledged"
        " commits; a slot"
        f" that was booked at version {booked} is booked again with the answer {str(again)[:40]}",
    )


def define_slice(node, *prefixes):
    set_slice(node, "aurora", *prefixes)


def new_ship(site, primary):
    """A follower of the slice, which has yet to start."""
    ship, token = site.node("ship"), issue(primary, "aurora", "aurora")
    ship.args, ship.relays = [
        "follower",
        "--primary",
        site.addrs,
        "--token-file",
        token,
        "--cache-mb",
        16,
    ], False
    return ship
