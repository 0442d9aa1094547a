"""A running primary has made one commit that deletes anything: a batch of 1,000 keys. Each key is then put
with IFUNWRITTEN and a version from before that batch. The same follows 300 commits of one DELRANGE each.

The manual says that the primary remembers "some thousands" of deletes until it restarts. So none of these
commits may be made. CONTROL=1 tries each key right after its own delete.
"""
from faults import CONTROL
from rig import Client, Node, finish

call = Client(Node("primary").init().primary().port)


def brought_back(keys, delete, batch):
    before = call("COMMIT", *[word for key in keys for word in ("PUT", key, "booked")])
    passed = 0
    for first in range(0, len(keys), batch):
        delete(part := keys[first : first + batch])
        passed += sum(
            isinstance(call("COMMIT", "IFUNWRITTEN", k, before, "PUT", k, "stale"), int) for k in part
        )
    return passed


def in_one_commit(keys):
    assert isinstance(call("COMMIT", *[word for key in keys for word in ("DEL", key)]), int)


def by_ranges(keys):
    assert all(isinstance(call("COMMIT", "DELRANGE", key, key + "0"), int) for key in keys)


keys = brought_back([f"cargo/{n:04}" for n in range(1000)], in_one_commit, 1 if CONTROL else 1000)
ranges = brought_back([f"hold/{n:04}" for n in range(300)], by_ranges, 1 if CONTROL else 300)
finish(
    not keys + ranges,
    f"IFUNWRITTEN passed for {keys} of 1,000 deleted keys, and {ranges} of 300 deleted ranges",
)
