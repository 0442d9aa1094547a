"""examples/postgres, with Debian's PostgreSQL, which the Makefile unpacks."""

import json
import os
import random
import signal
import subprocess
import sys
from contextlib import closing, suppress
from urllib.parse import quote

import psycopg2
import pytest

from harness import ROOT, run_program, wait_until
from harness.node import free_address

EXAMPLE = ROOT / "examples/postgres"
PROGRAMS = ROOT / "build/postgresql-15/usr/lib/postgresql/15/bin"
# PostgreSQL refuses to run as root.
AS_A_USER = ("unshare", "--map-user=65534", "--map-group=65534") if os.geteuid() == 0 else ()
PORTS, STATUSES = ["Leith", "Tromsø", "a/b", "", None], ["booked", "loaded", "held"]


@pytest.fixture
def database(lab):
    data, port = lab.directory / "postgres", free_address().rpartition(":")[2]
    run_program(
        *AS_A_USER, PROGRAMS / "initdb", "-N", "--no-locale", "-E", "UTF8", "-A", "trust", "-U", "feed", data
    )
    settings = ("-c", "wal_level=logical", "-c", "fsync=off", "-h", "127.0.0.1", "-p", port, "-k", "")
    name = f"host=127.0.0.1 port={port} user=feed dbname=postgres"

    def answers():
        with suppress(psycopg2.OperationalError), closing(psycopg2.connect(name)):
            return True

    with subprocess.Popen([*AS_A_USER, PROGRAMS / "postgres", "-D", data, *settings]) as server:
        try:
            wait_until(answers, "PostgreSQL")
            yield name
        finally:
            server.send_signal(signal.SIGQUIT)


def table_in(node):
    """The rows at one version, whose indexes must match them."""
    flat = node.call("RANGE", "", "", "LIMIT", 100_000)[2]
    keys = {key.decode(): value for key, value in zip(flat[::2], flat[1::2])}
    position = keys.pop("feed/position", b"copying")
    rows = [json.loads(keys.pop(key)) for key in list(keys) if key.startswith("shipment/")]
    entries = [(column, row[column], row["id"]) for row in rows for column in ("port", "status")]
    assert keys.keys() == {
        f"by_{c}/{quote(value, safe='')}/{n}" for c, value, n in entries if value is not None
    }
    return None if position.startswith(b"copying") else frozenset(tuple(row.values()) for row in rows)


def test_the_feed_survives_kills_and_shows_only_states_that_the_table_had(lab, primary, database):
    follower, dice, states = lab.follower(primary), random.Random(1), []
    log = lab.directory / "feed.log"
    connection = psycopg2.connect(database)

    def transact(*statements):
        with connection, connection.cursor() as cursor:
            for sql, *values in statements:
                cursor.execute(sql, values)
            cursor.execute("SELECT id::text, port, status, description FROM shipments")
            states.append(frozenset(cursor))

    def change():
        first, second, third = dice.sample(range(2, 1100), 3)
        transact(
            ("UPDATE shipments SET port = %s WHERE id IN (1, %s)", dice.choice(PORTS), first),
            ("UPDATE shipments SET status = %s WHERE id IN (1, %s)", dice.choice(STATUSES), first),
            ("DELETE FROM shipments WHERE id = %s", second),
            ("UPDATE shipments SET id = -id WHERE id = %s", third),
            ("INSERT INTO shipments VALUES (%s, 'Leith', 'booked', NULL)", 2000 + len(states)),
        )
        assert table_in(follower) in [None, *states]

    def start():
        with open(log, "a") as output:
            return subprocess.Popen(
                [sys.executable, "-B", EXAMPLE / "feed.py", database, primary.address], stdout=output
            )

    def kill_after_a_commit():
        version = primary.version()
        while primary.version() == version:
            assert feed.poll() is None
            change()
        feed.kill()
        feed.wait()
        change()

    def wait_for_the_table():
        wait_until(lambda: table_in(follower) == states[-1], "the table")

    transact(
        ((EXAMPLE / "schema.sql").read_text(),),
        ("INSERT INTO shipments SELECT n, 'Leith', 'booked', 'Timber' FROM generate_series(2, 1100) n",),
        # It is stored apart from its row, and updates leave it out.
        ("INSERT INTO shipments VALUES (1, 'Leith', 'held', %s)", dice.randbytes(10_000).hex()),
    )
    follower.wait_state("in_step")
    feed = start()
    try:
        kill_after_a_commit()
        feed = start()
        wait_for_the_table()
        copies, earlier = log.read_text().count("Copying"), primary.contents()
        for _ in range(4):
            kill_after_a_commit()
            feed = start()
        primary.kill()
        change()
        primary.start()
        wait_for_the_table()
        assert log.read_text().count("Copying") == copies

        # As after a restore of the primary.
        primary.call(
            "COMMIT", "DELRANGE", "", "", *(word for pair in earlier.items() for word in ("PUT", *pair))
        )
        change()
        wait_until(lambda: log.read_text().count("Copying") > copies, "another copy")
        wait_for_the_table()
        transact(("TRUNCATE shipments",), ("INSERT INTO shipments VALUES (1, 'a/b', NULL, '')",))
        wait_for_the_table()
    finally:
        feed.kill()
        feed.wait()
        connection.close()
