#!/usr/bin/env python3
"""Keeps a PostgreSQL table in Tidemark, with two indexes. It may be killed at any time. See README.md.

usage: feed.py POSTGRES PRIMARY
POSTGRES is a connection string, such as "dbname=freight". PRIMARY is host:port.
"""

import json
import os
import sys
import time
import uuid
from contextlib import closing
from typing import Any
from urllib.parse import quote

import psycopg2.extras  # type: ignore[import]
import redis  # type: ignore[import]
from pgoutput import Commit, Row, Truncate, decode

COLUMNS = ("id", "port", "status", "description")
INDEXES = ("port", "status")
POSITION = "feed/position"  # in PostgreSQL's log, up to which Tidemark has every transaction
CLEAR = [
    word for name in ("shipment", "by_port", "by_status") for word in ("DELRANGE", f"{name}/", f"{name}0")
]


def keys_of(row: Row) -> dict[str, str]:
    """A row's record and its index entries. Quoting keeps a slash in a value from ending a prefix."""
    keys = {f"shipment/{row['id']}": json.dumps({column: row[column] for column in COLUMNS})}
    for column in INDEXES:
        if (value := row[column]) is not None:
            keys[f"by_{column}/{quote(value, safe='')}/{row['id']}"] = ""
    return keys


def operations_for(old: Row | None, new: Row | None) -> list[str]:
    before, after = keys_of(old) if old else {}, keys_of(new) if new else {}
    deletes = [word for key in before.keys() - after.keys() for word in ("DEL", key)]
    return deletes + [word for pair in after.items() - before.items() for word in ("PUT", *pair)]


class Feed:
    def __init__(self, database: str, postgres: Any, primary: redis.Redis) -> None:
        self.database = database
        self.cursor = postgres.cursor()
        self.primary = primary
        self.position: str | None = primary.execute_command("READ", POSITION)[2][0]

    def query(self, sql: str, *values: object) -> list[Any]:
        self.cursor.execute(sql, values)
        return list(self.cursor)

    def commit(self, position: str, operations: list[str]) -> None:
        """The condition stops a second feed, and a commit that a killed one had left on its way."""
        condition = ("IFABSENT", POSITION) if self.position is None else ("IF", POSITION, self.position)
        self.primary.execute_command("COMMIT", *condition, "PUT", POSITION, position, *operations)
        self.position = position

    def can_resume(self) -> bool:
        """The slot is ahead of the position if Tidemark has lost commits."""
        if self.position is None or self.position.startswith("copying"):
            return False
        usable = "slot_name = 'tidemark' AND wal_status <> 'lost' AND confirmed_flush_lsn <= %s"
        return bool(self.query(f"SELECT FROM pg_replication_slots WHERE {usable}", self.position))

    def copy_table(self) -> None:
        copying = f"copying {uuid.uuid4().hex}"
        self.commit(copying, CLEAR)
        self.query(
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots "
            "WHERE slot_name = 'tidemark'"
        )
        replication = psycopg2.extras.LogicalReplicationConnection
        with closing(psycopg2.connect(self.database, connection_factory=replication)) as creator:
            # The slot has exactly the transactions that this snapshot lacks.
            slot = creator.cursor()
            slot.execute("CREATE_REPLICATION_SLOT tidemark LOGICAL pgoutput EXPORT_SNAPSHOT")
            _, start, snapshot, _ = slot.fetchone()
            self.cursor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            self.cursor.execute("SET TRANSACTION SNAPSHOT %s", (snapshot,))
        as_text = ", ".join(f"{column}::text" for column in COLUMNS)
        self.cursor.execute(f"DECLARE everything CURSOR FOR SELECT {as_text} FROM shipments")
        while rows := self.query("FETCH 500 FROM everything"):
            self.commit(
                copying, [word for row in rows for word in operations_for(None, dict(zip(COLUMNS, row)))]
            )
        self.cursor.execute("COMMIT")
        self.commit(start, [])

    def pass_on_changes(self) -> bool:
        """Makes one commit of some whole transactions. Returns whether there were any."""
        # PostgreSQL may forget only what Tidemark has made durable.
        self.query("SELECT pg_replication_slot_advance('tidemark', %s)", self.position)
        [(end, unread_bytes)] = self.query(
            "SELECT lsn, lsn - %s FROM pg_current_wal_flush_lsn() lsn", self.position
        )
        messages = self.query(
            "SELECT data FROM pg_logical_slot_peek_binary_changes("
            "'tidemark', %s, 1000, 'proto_version', '1', 'publication_names', 'tidemark')",
            end,
        )
        operations: list[str] = []
        for change in decode(bytes(data) for (data,) in messages):
            if isinstance(change, Commit):
                end = change.end
            else:
                operations += (
                    CLEAR if isinstance(change, Truncate) else operations_for(change.old, change.new)
                )
        # Writes to other tables must not make PostgreSQL keep its log for ever.
        if messages or unread_bytes > 16 << 20:
            self.commit(end, operations)
        return bool(messages)


def main(database: str, address: str) -> None:
    password = os.environ.get("TIDEMARK_PASSWORD")
    primary = redis.Redis.from_url(
        f"redis://{address}", password=password, decode_responses=True, socket_timeout=60
    )
    while True:
        try:
            with closing(psycopg2.connect(database, client_encoding="utf8")) as postgres:
                postgres.autocommit = True
                feed = Feed(database, postgres, primary)
                if not feed.can_resume():
                    print("Copying the table", flush=True)
                    feed.copy_table()
                while True:
                    if not feed.pass_on_changes():
                        time.sleep(0.2)
        except (redis.RedisError, psycopg2.OperationalError) as error:
            print(f"Starting again from the stored position: {error}", file=sys.stderr, flush=True)
            time.sleep(1)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
