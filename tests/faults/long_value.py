"""One long value reaches a ship over contacts of 1.5 MB, from a primary that restarts between them."""
import random

from faults import CONTROL, put, read
from rig import Node, finish
from thin_link import ThinLink


def text(size):
    """It packs to under a half."""
    draw = random.Random(1)
    words = [draw.randbytes(draw.randint(2, 5)).hex() for _ in range(20_000)]
    return " ".join(draw.choices(words, k=size // 8)).encode()


def ship_fetches(document, most_contacts):
    """Keys on both sides of it change between contacts, and the ship restarts too."""
    primary = Node("primary").init().primary()
    link = ThinLink(primary)
    ship = Node("ship").follower(link.addr, "--source", link.addr)
    assert ship.reaches(put(primary, "booking", "cargo"), 60)
    link.cut()
    version, before = put(primary, "scan", document), link.carried

    for contacts in range(1, most_contacts + 1):
        for key in (f"booking/{contacts}", f"voyage/{contacts}"):
            put(primary, key, random.Random(key).randbytes(500).hex())
        if not CONTROL:
            primary.stop(), primary.start(), read(primary, "booking", 60)
            ship.stop(), ship.start()
        if done := link.contact(1_500_000, lambda: ship.status().get("version", 0) >= version):
            break
    finish(
        done and read(ship, "scan", 60)[2] == [document],
        f"after {contacts} contacts and {(link.carried - before) / 1e6:.1f} MB the ship"
        f" {'has' if done else 'lacks'} the document of {len(document) / 1e6:.0f} MB",
    )
