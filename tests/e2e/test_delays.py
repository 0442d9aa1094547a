"""What status says of a follower that is behind."""

import os

import pytest

from harness import PREVIOUS_RELEASE, wait_until
from harness.forwarding import behind_wiring, in_step


def test_one_long_step_is_put_down_to_the_link(lab, primary):
    wiring = lab.wiring(0)
    ship = in_step(behind_wiring(wiring, primary, lab, primary, name="ship"))
    wiring.rates["ship"] = 40_000
    primary.put({f"key{number}": os.urandom(4000) for number in range(500)})
    wait_until(lambda: ship.status()["delay"]["cause"] not in ("none", "unknown"))
    delay = ship.status()["delay"]
    assert delay["cause"] == "link" and 0 < delay["bytes_per_second"] < 80_000
    assert 20_000 < delay["time_left_ms"] < 600_000, "it takes 50 s"
    ship.kill()


@pytest.mark.skipif(not PREVIOUS_RELEASE.exists(), reason="the previous release is not built")
def test_a_late_ship_keeps_its_link_to_a_relay_of_the_last_release(lab, primary):
    relay = lab.follower(primary, name="relay", relay=True, start=False)
    relay.binary = PREVIOUS_RELEASE
    wiring = lab.wiring(0)
    ship = in_step(behind_wiring(wiring, in_step(relay.start()), lab, primary, name="ship"))
    wiring.rates["ship"] = 100_000
    primary.put({f"key{number}": os.urandom(4000) for number in range(800)})

    states = set()

    def says_why():
        status = ship.status()
        states.add(status["state"])
        return status["delay"]["cause"] == "link"

    wait_until(says_why)
    wait_until(lambda: [row["delay"]["cause"] for row in primary.status()["fleet"]] == ["none", "unknown"])
    del wiring.rates["ship"]
    ship.wait_version(primary.version())
    assert "offline" not in states
    assert "lost the source" not in ship.log()
