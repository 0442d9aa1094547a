"""The keys and values of a run, and the numbers that stand for them in the record.

Keys are numbered in key order. Each writer owns a run of lanes, and each lane a run of keys. A commit
touches one lane, and a lane has one commit in flight, so a lost reply leaves only two possible states.
"""

import zlib
from typing import NamedTuple

ABSENT = 0
ALIEN_KEY = -1
PROBE_KEY = b"z-probe"  # Outside every lane: probes that may or may not commit write here.

_PADDING = {7: b"\x00\xff\r\n" * 20, 13: b"/long" * 60, 29: b"x" * 1019}


class Keyspace(NamedTuple):
    writers: int
    lanes_per_writer: int
    keys_per_lane: int

    @property
    def size(self) -> int:
        return self.writers * self.lanes_per_writer * self.keys_per_lane

    def keys_of(self, writer: int) -> range:
        share = self.lanes_per_writer * self.keys_per_lane
        return range(writer * share, (writer + 1) * share)

    def lane_of(self, key: int) -> range:
        """The lane's keys. Every commit writes the first one, the lane's head."""
        head = key - key % self.keys_per_lane
        return range(head, head + self.keys_per_lane)


def key_bytes(key: int) -> bytes:
    return b"k" + key.to_bytes(4, "big") + _PADDING.get(key % 61, b"")


def key_number(raw: bytes) -> int:
    key = int.from_bytes(raw[1:5], "big")
    return key if key_bytes(key) == raw else ALIEN_KEY


def digest(value: bytes | None) -> int:
    return ABSENT if value is None else (len(value) + 1) << 32 | zlib.crc32(value)
