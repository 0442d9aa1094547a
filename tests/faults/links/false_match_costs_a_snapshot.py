"""A ship has part of a long value. A record in that part, which ends with its own CRC32C, is rewritten, and
the primary restarts. The ship must refuse no transfer, since two refusals cost a snapshot.
CONTROL=1 ends the record with random bytes.
"""
import os
import random
import struct

from faults import CONTROL, put, read
from rig import Node, finish
from thin_link import ThinLink


def scan_with(record):
    crc = 0xFFFFFFFF
    for byte in record:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    record += os.urandom(4) if CONTROL else struct.pack("<I", crc ^ 0xFFFFFFFF)
    draw = random.Random(1)
    return draw.randbytes(500_000) + record + draw.randbytes(2_500_000)


primary = Node("primary").init().primary()
link = ThinLink(primary)
ship = Node("ship").follower(link.addr, "--source", link.addr)
assert ship.reaches(put(primary, "booking", "cargo"), 60)
link.cut()
put(primary, "scan", scan_with(b"old"))
primary.stop(), primary.start(), read(primary, "booking", 60)  # or it goes as one frame
link.contact(1_500_000, lambda: False)
link.cut()

scan = scan_with(b"new")
version = put(primary, "scan", scan)
primary.stop(), primary.start(), read(primary, "booking", 60)
link.allowance = None
right = ship.reaches(version, 90) and read(ship, "scan", 60)[2] == [scan]
refused = open(ship.log).read().count("refused a transfer")
finish(
    right and not refused, f"the ship refused {refused} transfers, and {'has' if right else 'lacks'} the scan"
)
