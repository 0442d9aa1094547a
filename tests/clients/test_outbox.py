"""examples/outbox and examples/two-computers, on a ship whose link can be cut."""

import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, contextmanager

from harness import ROOT, run_program, wait_until
from harness.forwarding import behind_wiring, in_step, issue

OUTBOX = (sys.executable, ROOT / "examples/outbox/outbox.py")


def test_each_event_arrives_once_through_cuts_kills_and_a_restore(lab, primary):
    file, backup, handled = lab.directory / "outbox.db", lab.directory / "backup", []
    lab.run("slice", "set", "aurora", primary.address, "--prefix", "receipt/aurora/")
    rights = ("--slice", "aurora", "--write", "receipt/aurora/", "--write", "event/aurora/")
    wiring = lab.wiring(0)
    token = issue(lab, primary, "aurora", *rights)
    ship = in_step(behind_wiring(wiring, primary, lab, primary, name="ship", token_file=token))

    def record(*events):
        for event in events:
            run_program(*OUTBOX, "record", file, event)

    def waiting():
        with closing(sqlite3.connect(file, timeout=30)) as outbox:
            return outbox.execute("SELECT count(*) FROM events WHERE NOT delivered").fetchone()[0]

    def office_has(count):
        for key, event in primary.contents(b"event/aurora/").items():
            handled.append(event.decode())
            primary.call("COMMIT", "DEL", key)
        return len(handled) >= count

    @contextmanager
    def delivering():
        command = [*OUTBOX, "deliver", file, ship.address, "aurora"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                yield process
            finally:
                process.kill()

    wiring.cut()
    ship.wait_state("offline")
    record("loaded", "loaded", "sealed")
    with delivering() as process:
        assert "Events wait" in process.stderr.readline()
        shutil.copy(file, backup)
        wiring.heal()
        wait_until(lambda: office_has(3) and waiting() == 0)

    # The link fails between the commit and its reply.
    record("sailed")
    wiring.round_trip = 1
    with delivering():
        wait_until(lambda: office_has(4))
        wiring.cut()
    wiring.round_trip = 0
    wiring.reset()
    wiring.heal()
    with delivering():
        wait_until(lambda: waiting() == 0)

    ship.kill()
    for directory in ship.directory, ship.state_dir:
        shutil.rmtree(directory)
    shutil.copy(backup, file)
    record("arrived")
    assert waiting() == 4
    ship.start()
    with delivering():
        wait_until(lambda: waiting() == 0)
    office_has(5)
    assert handled == ["loaded", "loaded", "sealed", "sailed", "arrived"]


def test_two_computers_share_one_link(lab, primary):
    lab.run("slice", "set", "aurora", primary.address, "--prefix", "voyage/7/")
    wiring = lab.wiring(0)
    token = issue(lab, primary, "bridge", "--slice", "aurora")
    bridge = in_step(
        behind_wiring(wiring, primary, lab, primary, name="bridge", token_file=token, relay=True)
    )
    token = issue(lab, primary, "deck", "--slice", "aurora", "--write", "voyage/7/")
    deck = in_step(lab.follower(primary, "--source", bridge.fleet_address, name="deck", token_file=token))

    deck.wait_version(primary.put({f"voyage/7/{n}": os.urandom(1000) for n in range(1000)}))
    assert primary.status()["fleet_bytes_sent"] < 1_300_000
    wait_until(lambda: [row["depth"] for row in primary.status()["fleet"]] == [1, 2])

    deck.put({"voyage/7/box": "loaded"})
    deck.stop()
    bridge.wait_version(version := primary.put({"voyage/7/box": "sealed"}))
    wiring.cut()
    bridge.wait_state("offline")
    deck.start().wait_version(version)
    assert deck.read("voyage/7/box") == b"sealed"
