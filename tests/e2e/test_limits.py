"""A follower's pace, rate and monthly budget, and their change on SIGHUP."""

import os
import signal

from harness import wait_until
from harness.wire import fetch


def fill(primary, megabytes):
    for _ in range(megabytes):
        version = primary.put({os.urandom(8).hex(): os.urandom(1000) for _ in range(1000)})
    return version


def start(lab, primary, settings, *options):
    (lab.directory / "ship.toml").write_text(settings)
    return lab.follower(primary, "--config", lab.directory / "ship.toml", *options)


def reload(lab, ship, settings):
    (lab.directory / "ship.toml").write_text(settings)
    before = ship.log().count("reload")
    ship.process.send_signal(signal.SIGHUP)
    wait_until(lambda: ship.log().count("reload") > before, "the reload")


def test_a_new_rate_does_not_restart_a_transfer(lab):
    primary = lab.primary()
    version = fill(primary, 5)
    ship = start(lab, primary, 'max-rate = "20kB"')
    wait_until(lambda: ship.status()["transfer"]["bytes_done"] > 0)
    reload(lab, ship, 'max-rate = "50MB"')
    ship.wait_version(version)
    assert ship.log().count("following") == 1
    assert ship.status()["fleet_bytes_received"] < 5.3e6


def test_a_ship_in_port_drops_its_pace_and_a_bad_file_changes_nothing(lab):
    primary = lab.primary()
    ship = start(lab, primary, 'pace = "1h"\nmax-rate = "1MB"', "--max-rate", "2MB")
    ship.wait_state("in_step")
    version = primary.put({"cargo": "1"})
    reload(lab, ship, 'pase = "1s"')
    assert "'pase' is not an option" in ship.log()
    assert ship.status()["pace_ms"] == 3_600_000 and ship.version() < version
    reload(lab, ship, "")
    ship.wait_version(version)
    assert ship.status()["max_bytes_per_second"] == 2e6


def test_the_primary_shows_a_spent_budget(lab):
    primary = lab.primary(http=True)
    ship = start(lab, primary, 'pace = "2s"\nmonthly-budget = "50GB"')
    ship.wait_version(fill(primary, 2))
    used = wait_until(lambda: (count := ship.status()["month_bytes"]) > 2e6 and count)
    reload(lab, ship, f'pace = "2s"\nmonthly-budget = {used * 1.09:.0f}')
    (row,) = wait_until(lambda: [row for row in primary.status()["fleet"] if row["budget_spent"]])
    assert row["pace_ms"] == 2000
    assert 'state="budget_spent"} 1' in fetch(primary, "/metrics").body.decode()


def test_a_spent_budget_outlasts_a_crash_and_admits_vouchers_and_revocations(lab):
    primary = lab.primary()
    ship = start(lab, primary, 'monthly-budget = "5GB"')
    held = fill(primary, 2)
    ship.wait_version(held)
    used = wait_until(lambda: (count := ship.status()["month_bytes"]) > 2e6 and count)
    reload(lab, ship, f"monthly-budget = {used * 1.09:.0f}")
    wait_until(lambda: "budget is spent" in ship.status()["state_reason"])
    ship.stop()
    version = fill(primary, 1)
    for _ in range(2):
        ship.start().wait_state("catching_up")
        wait_until(lambda: not ship.status()["unvouched"])
        status = ship.status()
        assert status["version"] == held and used < status["month_bytes"] < status["monthly_budget"]
        used = status["month_bytes"]
        ship.kill()
    ship.start().wait_state("catching_up")
    lab.run("token", "revoke", "join", "--address", primary.address)
    wait_until(lambda: "revoked" in ship.status()["state_reason"])
    assert ship.version() < version
