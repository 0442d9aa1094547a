"""An ID that is used again with another value is acknowledged, and the value dropped, if values carry a
CRC-32C.

Each value is a record followed by its own CRC-32C, as many formats have it. For each of 100 IDs it commits
one value, and then another of the same length under the same ID. The second must get IDREUSED.
CONTROL=1 leaves the CRC off the values.
"""
import os
import random

from rig import Client, Node, finish


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def value(text):
    return text if os.environ.get("CONTROL") else text + crc32c(text).to_bytes(4, "little")


c = Client(Node("p").init().primary().port)
dropped = 0
for i in range(100):
    since = c("VERSION")[0]
    first, second = (
        value(b"container %06d %b" % (random.randrange(10**6), state)) for state in (b"loaded", b"landed")
    )
    assert isinstance(c("COMMIT", "ID", f"id-{i}", "SINCE", since, "PUT", f"k{i}", first), int)
    reply = c("COMMIT", "ID", f"id-{i}", "SINCE", since, "PUT", f"k{i}", second)
    dropped += isinstance(reply, int) and c("READ", f"k{i}")[2] != [second]
finish(
    dropped == 0,
    f"{dropped} of 100 commits with a used ID and another value got a version, and were not stored",
)
