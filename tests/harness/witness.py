"""What a snapshot of a volume does to a witness, which no copy of files can."""

import os

from .encoding import crc32c

_BLOCK, _CHECKED, _HAS_HEADER, _SEAL = 4096, 508, 79, 104
_HEADER_BYTES = {1: 181, 2: 213}  # by its format; the second is a slice's


def roll_back(witness, old_bytes):
    """A snapshot would bring the old seal and tally back too. This witness has neither instead."""
    blocks = bytearray(old_bytes)
    for start in range(0, len(blocks), _BLOCK):
        record = memoryview(blocks)[start : start + _CHECKED + 4]
        if record[_CHECKED:] != crc32c(record[:_CHECKED]).to_bytes(4, "little"):
            continue
        seal = _SEAL + (_HEADER_BYTES[record[_HAS_HEADER + 1]] if record[_HAS_HEADER] else 0)
        record[seal : seal + 8] = bytes(8)
        record[_CHECKED:] = crc32c(record[:_CHECKED]).to_bytes(4, "little")
    with open(witness, "wb") as file:
        for name in os.listxattr(witness):
            if name.startswith("user.tidemark."):
                os.removexattr(witness, name)
        file.write(blocks)
        file.flush()
        os.fsync(file.fileno())
