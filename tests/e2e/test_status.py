"""What status says of followers is true, and is marked where it is only a bound."""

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
