"""What a relay keeps for its followers must fit into the memory that a follower is promised."""

import json

MIB = 1 << 20
KEYS, BATCH = 200_000, 2000


def fullest_cache_mb(node):
    most = 0
    for first in [*range(0, KEYS, BATCH)] * 3:
        node.call("READ", *[f"{key:08}" for key in range(first, first + BATCH, 3)])
        store = json.loads(node.call("STATUS"))["store"]
        most = max(most, store["cached_bytes"] + store["unsaved_bytes"])
    return most / MIB


def test_a_relay_leaves_a_part_of_its_cache_to_its_followers(lab, primary):
    for first in range(0, KEYS, BATCH):
        version = primary.put({f"{key:08}": "." * 900 for key in range(first, first + BATCH)})
    relay, ship = (lab.follower(primary, "--cache-mb", "160", relay=relays) for relays in (True, False))
    for node in (relay, ship):
        node.wait_version(version)
    assert fullest_cache_mb(relay) < 136 < fullest_cache_mb(ship)
