"""Where a node's pages lie in its data file, of which much is holes and dead records."""

import io
import os
import random
from pathlib import Path

_SEGMENT_BYTES = 1 << 20
_BLOCK_BYTES = 512
_MOST_DRAWS_PER_HIT = 100


def _varint(header: io.BytesIO) -> int:
    number = shift = 0
    while (byte := header.read(1)[0]) & 0x80:
        number |= (byte & 0x7F) << shift
        shift += 7
    return number | byte << shift


def needed_bytes(directory: Path) -> dict[int, int]:
    """How much the last checkpoint needs of each segment. See the header in docs/internals/format.md."""
    header = io.BytesIO((directory / "header.0").read_bytes())
    assert header.read(12) == b"TIDEHEAD\x03\0\0\0"
    header.seek(4 + 8 + 4 + 4 + 24, os.SEEK_CUR)
    history = _varint(header)
    header.seek(history + 48 + 8 + 16 + 8 + 1, os.SEEK_CUR)
    _varint(header)
    needed = {}
    for segment in range(_varint(header)):
        if _varint(header) > 1:
            needed[segment], _, _ = _varint(header), _varint(header), header.read(4)
    return needed


def draw_offsets(directory: Path, draw: random.Random, hits: int) -> list[int]:
    """So many offsets that about `hits` of them are in records that are needed."""
    needed = needed_bytes(directory)
    offsets: list[int] = []
    expected = 0.0
    with (directory / "data").open("rb", buffering=0) as file:
        for segment in draw.choices(list(needed), list(needed.values()), k=hits * _MOST_DRAWS_PER_HIT):
            start = segment * _SEGMENT_BYTES
            content = os.pread(file.fileno(), _SEGMENT_BYTES, start)
            written = [
                range(start + at, start + at + size)
                for at in range(0, len(content), _BLOCK_BYTES)
                if (size := len(content[at : at + _BLOCK_BYTES].rstrip(b"\0")))
            ]
            if not written:
                continue
            sizes = [len(block) for block in written]
            offsets.append(draw.choice(draw.choices(written, sizes)[0]))
            expected += min(1, needed[segment] / sum(sizes))
            if expected >= hits:
                break
    return offsets
