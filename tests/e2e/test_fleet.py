"""init, primary, follower, cluster, status and verify."""

import json
import os
import stat
import subprocess
import time

import pytest
import redis

from harness import BINARY, records, wait_until


@pytest.mark.sanitized
def test_a_follower_comes_back_by_delta(lab, primary):
    expected = records(3000)
    primary.put(expected)
    follower = lab.follower(primary)
    follower.wait_version(primary.version())
    follower.stop()

    changes = records(500, seed=2)
    version = primary.put(changes)
    follower.start().wait_version(version)

    assert follower.contents() == expected | changes
    info = follower.info()
    assert info["snapshots_applied"] == "0" and int(info["deltas_applied"]) > 0
    for node in (follower, primary):
        node.stop()
    reports = [lab.run_on(node, "verify").stdout for node in (primary, follower)]
    assert all("3000 keys" in report and info["root_hash"] in report for report in reports)


@pytest.mark.sanitized
def test_a_killed_primary_keeps_its_commits_and_costs_no_snapshot(primary, follower):
    expected = records(1000)
    primary.put(expected)
    snapshots = follower.info()["snapshots_applied"]
    primary.kill()
    primary.start()
    assert primary.contents() == expected
    follower.wait_version(primary.put({"after": "crash"}))
    assert follower.contents() == primary.contents()
    assert follower.info()["snapshots_applied"] == snapshots


def test_status_shows_each_link_at_both_ends(lab):
    primary = lab.primary("--congestion-control", "reno")
    follower = lab.follower(primary)
    wait_until(lambda: follower.info()["link_congestion_control"] == "reno")
    wait_until(lambda: "% lost, reno" in lab.run("status", primary.address).stdout)


def test_a_follower_serves_with_no_link_and_refuses_commits(primary, follower):
    follower.wait_version(primary.put({"ship": "aurora"}))
    primary.stop()
    follower.kill()
    follower.start().wait_state("offline")
    assert follower.read("ship") == b"aurora"
    with pytest.raises(redis.ReadOnlyError):
        follower.put({"a": "b"})


def test_init_writes_private_secrets_and_never_overwrites(lab):
    assert "primary.key" in lab.run("init", "my data").stdout
    secrets = [lab.directory / "my data" / name for name in ("primary.key", "join.token")]
    before = [path.read_bytes() for path in secrets]
    assert [stat.S_IMODE(path.stat().st_mode) for path in secrets] == [0o600, 0o600]
    assert "already" in lab.run("init", "my data", expect=2).stderr
    assert [path.read_bytes() for path in secrets] == before
    assert any((lab.directory / "state" / "tidemark").iterdir())


def test_status_lists_the_fleet(lab, primary):
    lab.follower(primary, name="aurora").wait_state("in_step")
    wait_until(lambda: "1 in_step" in lab.run("status", primary.address).stdout)
    assert "aurora" in lab.run("status", primary.address).stdout
    status = json.loads(lab.run("status", primary.address, "--json").stdout)
    assert (status["role"], status["version"]) == ("primary", primary.version())
    assert [row["name"] for row in status["fleet"]] == ["aurora"]


def test_verify_finds_a_damaged_page(lab, primary):
    primary.put(records(200) | {b"marked": b"find this value" + os.urandom(3000)})
    primary.stop()
    primary.spoil_page(b"find this value")
    assert "damaged" in lab.run_on(primary, "verify", expect=3).stderr


def test_a_trial_cluster_keeps_its_nodes_up_until_it_is_stopped(lab):
    for expected in (None, b"kept"):
        command = [BINARY, "cluster", lab.directory / "trial", "--followers", "2"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                addresses = dict(cluster.stdout.readline().split() for _ in range(3))
                clients = {name: redis.Redis.from_url(f"redis://{at}") for name, at in addresses.items()}
                assert clients["primary"].execute_command("READ", "key")[2] == [expected]
                version = clients["primary"].execute_command("COMMIT", "PUT", "key", "kept")
                for name in ("follower-1", "follower-2"):
                    clients[name].execute_command("WAITVERSION", version, 30000)
                    assert clients[name].execute_command("READ", "key")[2] == [b"kept"]
            finally:
                cluster.terminate()
        assert cluster.returncode == 0
        for address in addresses.values():
            assert "cannot connect" in lab.run("status", address, expect=1).stderr


def test_a_relay_makes_a_long_delta_itself(lab, primary):
    expected = records(3000)
    relay = lab.follower(primary, relay=True)
    ship = lab.follower(primary, "--source", relay.fleet_address)
    ship.wait_version(primary.put(expected))
    ship.stop()

    # More commits than a short delta has.
    with primary.client() as client:
        for batch in range(26):
            pipeline = client.pipeline(transaction=False)
            for number in range(10_000):
                pipeline.execute_command("COMMIT", "PUT", f"count/{number % 500}", batch)
            version = pipeline.execute()[-1]
    relay.wait_version(version)
    time.sleep(5)  # until the relay has no steps left from the ship's version
    before = [int(node.info()["bodies_encoded"]) for node in (primary, relay)]
    ship.start().wait_version(version)

    assert ship.contents() == primary.contents()
    assert [int(node.info()["bodies_encoded"]) for node in (primary, relay)] == [before[0], before[1] + 1]
