"""What status says of followers is true, and is marked where it is only a bound."""

import json
import os
import time

from harness import wait_until
from harness.wire import fetch


def row_of(node, follower):
    return next((row for row in node.status()["fleet"] if row["name"] == follower.name), {})


def test_a_promoted_node_does_not_understate_the_lag_of_a_paced_follower(lab):
    primary = lab.primary()
    standby = lab.follower(primary, relay=True)
    ship = lab.follower(primary, "--pace", "60s")
    ship.wait_state("in_step")
    time.sleep(2)
    first_missed = primary.put({"cargo": "1"})
    outdated = time.monotonic()
    time.sleep(25)
    held = ship.status()["version"]
    assert held < first_missed
    ship.kill()
    primary.kill()
    standby.stop()
    lab.run_on(standby, "promote", "--key-file", primary.key_file, "--force")
    standby.start_as("primary").wait_state("serving")

    behind_ms = (time.monotonic() - outdated) * 1000
    row = row_of(standby, ship)
    assert row["lag_ms"] >= behind_ms and row["second_hand"] and row["version"] <= held
    assert "at most" in lab.run("status", standby.address).stdout

    ship.options[ship.options.index("--primary") + 1] = standby.fleet_address
    ship.start()
    wait_until(lambda: not row_of(standby, ship)["second_hand"])


def test_after_a_takeover_a_dead_follower_has_its_last_report(lab):
    group = lab.group()
    ship = lab.follower(group)
    ship.wait_state("in_step")
    time.sleep(20)
    old = group.primary()
    last = old.put({"cargo": "1"})
    ship.wait_version(last)
    wait_until(lambda: row_of(old, ship)["version"] == last)
    reported = time.monotonic()
    ship.kill()
    time.sleep(4)
    old.kill()

    new = group.primary()
    row = wait_until(lambda: row_of(new, ship))
    assert row["version"] == last and row["state"] == "absent"
    assert 4000 <= row["lag_ms"] < (time.monotonic() - reported) * 1000 + 10_000
    assert not row["second_hand"]
    lines = lab.run("status", new.address).stdout.splitlines()
    [lost] = [line for line in lines if line.startswith(old.name)]
    assert "unknown" in lost


def test_a_follower_without_data_has_a_lag_that_grows(lab):
    primary = lab.primary()
    primary.put({f"key{number}": os.urandom(4000) for number in range(1000)})
    ship = lab.follower(primary, "--max-rate", "20kB")
    wait_until(lambda: row_of(primary, ship).get("lag_ms", 0) > 2000)
    status = ship.status()
    assert status["version"] == 0 and status["lag_ms"] > 2000
    assert "unknown" in lab.run("status", primary.address).stdout


def test_the_lag_of_connected_followers_counts_only_those(lab):
    def counted(node):
        return [sample["followers"] for sample in fetch(node, "/v1/lag").json]

    primary = lab.primary()
    relay = lab.follower(primary, relay=True, http=True)
    ship = lab.follower(primary, "--source", relay.fleet_address, http=True)
    wait_until(lambda: counted(relay)[-1:] == [1])
    primary.kill()
    wait_until(lambda: row_of(relay, ship)["state"] == "offline")
    wait_until(lambda: counted(relay)[-1] == 0)
    assert set(counted(ship)) == {0}


def test_status_of_many_nodes_shows_those_that_answer(lab):
    north, south = lab.primary(name="north"), lab.primary(name="south")
    ship = lab.follower(north, name="aurora")
    wait_until(lambda: [row["state"] for row in north.status()["fleet"]] == ["in_step"])
    [row] = north.status()["fleet"]
    assert row["software_version"] == north.status()["software_version"]
    assert row["free_disk_bytes"] > 0 and row["month_bytes"] > 0

    addresses = (north.address, south.address, ship.address)
    heading, *lines = lab.run("status", *addresses).stdout.splitlines()
    assert [line.split()[0:3:2] for line in lines] == [
        list(pair) for pair in zip(addresses, ("primary", "primary", "follower"))
    ]
    assert sorted(lines[0][heading.index("IN STEP") :].split()[:4]) == ["0", "0", "0", "1"]

    south.stop()
    shown = lab.run("status", *addresses, expect=1)
    assert "NO ANSWER" in shown.stdout.splitlines()[2] and "aurora" in shown.stdout
    assert "1 of 3 nodes" in shown.stderr
    nodes = json.loads(lab.run("status", "--json", *addresses, expect=1).stdout)
    assert [(node["address"], "error" in node) for node in nodes] == list(
        zip(addresses, (False, True, False))
    )


def test_a_relay_never_lists_a_follower_that_has_moved_as_absent(lab):
    primary = lab.primary("--max-children", 1)
    relay = lab.follower(primary, name="relay", relay=True)
    relay.wait_state("in_step")
    wait_until(lambda: row_of(primary, relay).get("state") == "in_step")
    ship = lab.follower(primary, name="ship")
    wait_until(lambda: row_of(relay, ship))
    primary.stop()
    primary.options = []
    primary.start()

    def has_left():
        row = row_of(relay, ship)
        assert row.get("state") != "absent"
        return not row

    wait_until(has_left)
    wait_until(lambda: row_of(primary, ship).get("depth") == 1)


def test_the_chart_leaves_out_the_lag_that_a_pace_allows(lab):
    primary = lab.primary(http=True)
    ship = lab.follower(primary, "--pace", "10s")
    ship.wait_state("in_step")
    skipped = len(fetch(primary, "/v1/lag").json) + 1

    def samples():
        primary.put({"a": os.urandom(8)})
        later = fetch(primary, "/v1/lag").json[skipped:]
        return later if len(later) >= 3 else None

    lags = sorted(sample["worst_ms"] for sample in wait_until(samples) if sample["followers"] == 1)
    assert row_of(primary, ship)["pace_ms"] == 10_000 and lags[0] == 0
