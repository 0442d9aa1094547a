#!/usr/bin/env python3
"""Shows the keys with a prefix, and shows them again whenever one changes.

usage: depot_screen.py ADDRESS PREFIX
"""

import sys

from follow_changes import Position, follow


def printable(stored: bytes) -> str:
    return "".join(letter if letter.isprintable() else "?" for letter in stored.decode(errors="replace"))


def main(address: str, prefix: str) -> None:
    rows: dict[bytes, bytes] = {}
    shown = None
    for position, operations in follow(address, Position(), prefix, prefix[:-1] + chr(ord(prefix[-1]) + 1)):
        for verb, first, second in operations:
            if verb == b"PUT":
                rows[first] = second
            else:
                rows = {key: value for key, value in rows.items() if not first <= key < second}
        if rows == shown:  # The change was beside the range.
            continue
        shown = dict(rows)
        if sys.stdout.isatty():
            print("\x1b[H\x1b[2J", end="")
        print(f"Rows at version {position.version}: {len(rows)}")
        for key, value in sorted(rows.items()):
            print(f"{printable(key):40} {printable(value)}")
        sys.stdout.flush()


if __name__ == "__main__":
    if len(sys.argv) != 3 or not sys.argv[2]:
        sys.exit(__doc__)
    main(*sys.argv[1:])
