#!/usr/bin/env python3
"""Keeps an SQLite index of the bookings by status. After a stop or a crash it goes on where it was.

usage: local_index.py ADDRESS FILE
Then: sqlite3 FILE "SELECT key FROM bookings WHERE status = 'booked'"
"""

import json
import sqlite3
import sys

from follow_changes import Position, follow

SCHEMA = """
    CREATE TABLE IF NOT EXISTS bookings (key BLOB PRIMARY KEY, status TEXT);
    CREATE INDEX IF NOT EXISTS by_status ON bookings (status);
    CREATE TABLE IF NOT EXISTS held AS SELECT 0 AS version, 0 AS restore_id, '' AS database, '' AS epoch;
"""


def status_in(value: bytes) -> str | None:
    try:
        return str(json.loads(value)["status"])
    except (ValueError, LookupError, TypeError):
        return None


def main(address: str, file: str) -> None:
    index = sqlite3.connect(file)
    index.executescript(SCHEMA)
    held = Position(*index.execute("SELECT * FROM held").fetchone())
    for position, operations in follow(address, held, "booking/", "booking0"):
        # The rows and their version change together, so the index always is of one exact version.
        with index:
            for verb, first, second in operations:
                if verb == b"PUT":
                    index.execute("REPLACE INTO bookings VALUES (?, ?)", (first, status_in(second)))
                else:
                    index.execute("DELETE FROM bookings WHERE key >= ? AND key < ?", (first, second))
            index.execute("UPDATE held SET version = ?, restore_id = ?, database = ?, epoch = ?", position)
        print(f"Indexed up to version {position.version}", flush=True)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
