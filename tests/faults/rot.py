"""Damages files."""
import os
from pathlib import Path


def flip(path, offset):
    content = bytearray(Path(path).read_bytes())
    content[offset] ^= 1
    with open(path, "r+b") as file:
        file.write(content)


def spoil(node, text):
    """Overwrites those bytes wherever the node's data file has them. Returns how often."""
    with open(f"{node.dir}/data", "r+b") as file:
        data, count, at = file.read(), 0, -1
        while (at := data.find(text, at + 1)) >= 0:
            os.pwrite(file.fileno(), bytes(len(text)), at)
            count += 1
        os.fsync(file.fileno())
    return count
