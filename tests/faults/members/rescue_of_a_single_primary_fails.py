"""The manual's rescue for "a file was replaced or cut short", in the cases that need other steps. After each
the primary must take commits, and have every one that it acknowledged, unless no node has its page.

CONTROL=1 replaces a log file each time.
"""
from faults import CONTROL
from group_rig import command
from pair_rig import Ledger, back_up, follow, must, restore
from rescue_rig import give_up_every_page, put_key_back, spoil
from rig import TMP, Node, finish, until

primary, ledger = Node("primary").init().primary(), Ledger()
ledger.commit(primary, 100, 30_000)


def goes_on():
    ledger.goes_on(primary.start(), 60)
    until(lambda: isinstance(primary.call("READ", *ledger.acknowledged), list), 120)
    ledger.is_held_by(primary)


def cut_the_data():
    primary.stop()  # so that the pages are on the disk alone
    ledger.goes_on(primary.start(), 60)
    spoil(primary, ledger, "data", "cut")
    code, said = command("backup", f"127.0.0.1:{primary.port}", f"{TMP}/partial")
    must(code == 3 and "CORRUPT" in said, f"the backup of half a file exits {code}: {said}")
    primary.stop()


spoil(primary, ledger, "primary.key", "cut")
backup = back_up(primary)
primary.stop()
put_key_back(primary)
restore(primary, "--from", backup)
goes_on()

spoil(primary, ledger, "witness", "replaced")
backup = back_up(primary)
primary.stop()
restore(primary, *["--from", backup] * CONTROL)
goes_on()

if not CONTROL:
    follower = follow(Node("follower"), primary)
    assert follower.reaches(ledger.commit(primary), 60)
    cut_the_data()
    goes_on()

    follower.stop()
    cut_the_data()
    primary.start()
    # It cannot replay its log if a commit there needs a page that is gone.
    until(lambda: primary.status().get("state") in ("serving", "fenced"), 60)
    if primary.status().get("state") != "serving":
        primary.stop()
        restore(primary, "--force", "--accept-damage")
        primary.start()
    give_up_every_page(primary, ledger)
    ledger.goes_on(primary)
finish(True, "the primary went on each time")
