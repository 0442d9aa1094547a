#!/usr/bin/env python3
"""Records events with no link, and delivers each to the primary exactly once. See README.md.

usage: outbox.py record FILE EVENT
       outbox.py deliver FILE FOLLOWER SHIP
"""

import os
import sqlite3
import sys
import time
import uuid

import redis  # type: ignore[import]

SCHEMA = """
    PRAGMA synchronous = EXTRA;
    CREATE TABLE IF NOT EXISTS events (
        id TEXT PRIMARY KEY,
        body BLOB NOT NULL CHECK (length(body) <= 100000),
        delivered INTEGER NOT NULL DEFAULT 0
    );
    CREATE INDEX IF NOT EXISTS waiting ON events (id) WHERE NOT delivered;
"""


def open_outbox(file: str) -> sqlite3.Connection:
    outbox = sqlite3.connect(file, timeout=30)
    outbox.executescript(SCHEMA)
    return outbox


def record(outbox: sqlite3.Connection, body: bytes) -> str:
    # A restored counter would give new events the numbers of delivered ones. The time only orders them.
    event = f"{time.time_ns():020}-{uuid.uuid4().hex}"
    with outbox:
        outbox.execute("INSERT INTO events (id, body) VALUES (?, ?)", (event, body))
    return event


def deliver_some(outbox: sqlite3.Connection, follower: redis.Redis, ship: str) -> int:
    """Sends the oldest events in one round trip, and returns how many there were."""
    events = outbox.execute(
        "SELECT id, body FROM events WHERE NOT delivered ORDER BY id LIMIT 100"
    ).fetchall()
    pipeline = follower.pipeline(transaction=False)
    for event, body in events:
        # A commit's ID is forgotten long before a backup is restored, and the receipt is not.
        receipt = f"receipt/{ship}/{event}"
        pipeline.execute_command(
            "COMMIT", "IFABSENT", receipt, "PUT", receipt, "", "PUT", f"event/{ship}/{event}", body
        )
    failure = None
    replies = pipeline.execute(raise_on_error=False)
    with outbox:
        for (event, _), reply in zip(events, replies):
            if isinstance(reply, int) or str(reply).startswith("CONFLICT"):
                outbox.execute("UPDATE events SET delivered = 1 WHERE id = ?", (event,))
            else:
                failure = reply
    if failure:
        raise failure
    return len(events)


def deliver(outbox: sqlite3.Connection, address: str, ship: str) -> None:
    follower = redis.Redis.from_url(f"redis://{address}", password=os.environ.get("TIDEMARK_PASSWORD"))
    trouble = ""
    while True:
        try:
            if deliver_some(outbox, follower, ship):
                trouble = ""
                continue
        except redis.RedisError as error:
            # Whether or not the commit happened, it is safe to send again.
            if str(error) != trouble:
                print(f"Events wait: {error}", file=sys.stderr, flush=True)
            trouble = str(error)
        time.sleep(0.5)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record", file, text]:
            print(record(open_outbox(file), os.fsencode(text)))
        case ["deliver", file, address, ship]:
            deliver(open_outbox(file), address, ship)
        case _:
            sys.exit(__doc__)
