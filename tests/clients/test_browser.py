"""The fleet page and the rules on origins, in headless Chromium. browser.mjs has the steps."""

import os
import re
import shutil
import time

from harness import ROOT, run_program, wait_until
from harness.forwarding import behind_wiring, in_step, issue
from harness.wire import fetch

MARKUP_NAME = "<img src=x onerror=alert(1)>"


def browse(scenario, *words):
    run_program(
        "node", ROOT / "tests" / "clients" / "browser.mjs", shutil.which("chromium"), scenario, *words
    )


def test_a_real_fleet_behind_a_password(lab):
    (lab.directory / "password").write_text("s3cret")
    primary = lab.primary("--password-file", lab.directory / "password", http=True)
    relay = lab.follower(primary, name="relay", relay=True)
    relay.wait_state("in_step")
    lab.follower(primary, "--source", relay.fleet_address, name=MARKUP_NAME)

    def states():
        status = fetch(primary, "/v1/status", headers={"Authorization": "Bearer s3cret"})
        return [row["state"] for row in status.json["fleet"]]

    wait_until(lambda: states() == ["in_step"] * 2)
    browse("realFleet", f"http://operator:s3cret@{primary.http_address}/", MARKUP_NAME)


def test_the_page_looks_no_healthier_than_the_fleet(lab):
    def named(name, *options, **more):
        node = lab.follower(primary, *options, start=False, **more)
        node.options[node.options.index("--name") + 1] = name
        node.start().wait_state("in_step")
        return node

    def lags():
        return [
            row["lag_ms"] for row in fetch(primary, "/v1/status").json["fleet"] if row["state"] == "absent"
        ]

    primary = lab.primary(http=True)
    relays = [named("depot", relay=True, http=True) for _ in range(2)]
    name = "north-atlantic-container-line-reefer-vessel-aurora"
    ship, dead = (named(name, "--source", relay.fleet_address) for relay in relays)
    url = f"http://{primary.http_address}/"
    pids = [str(node.process.pid) for node in (primary, ship, dead)]
    browse("namesakes", url, *pids, f"http://{relays[1].http_address}/")
    dead.kill()

    [before] = lags()
    primary.kill()
    primary.start()
    wait_until(lambda: len(lags()) == 1)
    browse("absentFor", url, str(before // 1000))

    assert "is connected" in lab.run("forget", "follower", "depot", primary.address, expect=None).stderr
    assert lab.run("status", primary.address).stdout.count(f"{name} (") == 2
    lab.run("forget", "follower", name, primary.address)
    lab.run("forget", "old-primary", primary.address)
    assert not lags()
    wait_until(lambda: not fetch(relays[1], "/v1/status").json["fleet"])


def test_a_loading_follower_that_freezes_and_a_password_that_changes(lab):
    password = lab.directory / "password"
    password.write_text("s3cret")
    options = ("--password-file", password, "--password-grace", "0s")
    primary = lab.primary(*options, http=True, client_options={"password": "s3cret"})
    primary.put({f"key{number}": os.urandom(4000) for number in range(1000)})
    ship = lab.follower(primary, "--max-rate", "20kB")
    pids = [str(node.process.pid) for node in (ship, primary)]
    browse("unknowns", f"http://operator:s3cret@{primary.http_address}/", *pids, password)


def test_what_members_do_not_know_of_each_other(lab):
    group = lab.group()
    primary, standby = group.primary(), group.standbys()[0]
    urls = [f"http://{node.http_address}/" for node in (primary, standby)]
    browse("realGroup", *urls, str(primary.process.pid))


def test_a_pair_that_waits_and_then_takes_over(lab):
    pair = lab.pair()
    primary, (standby,) = pair.primary(), pair.standbys()
    for _ in range(3):
        lab.follower(pair).wait_state("in_step")
    standby.kill()
    killed = time.monotonic()
    url = f"http://{primary.http_address}/"
    browse("waitingPair", url, str(primary.process.pid))
    silence = time.monotonic() - killed
    wait_until(lambda: lab.run("takeover", primary.address, expect=None).returncode == 0)
    browse("silentFor", url, str(int(silence) // 2))


def test_ships_that_are_revoked_or_were_away_at_a_restart(lab):
    primary = lab.primary(http=True)
    primary.call("SLICE", "SET", "cargo", "PREFIX", "a/")
    for name, of in ("stolen", ()), ("sold", ("SLICE", "cargo")), ("away", ()):
        token = lab.directory / f"{name}.token"
        token.write_bytes(primary.call("TOKEN", "ISSUE", name, *of))
        ship = lab.follower(primary, name=name, token_file=token)
        wait_until(lambda: any(row["name"] == name for row in primary.status()["fleet"]))
        ship.stop()
    primary.call("TOKEN", "REVOKE", "stolen")
    primary.call("SLICE", "REMOVE", "cargo")
    wait_until(lambda: sum(row["revoked"] for row in primary.status()["fleet"]) == 2)
    primary.stop()
    primary.start()
    browse("shipsThatAreGone", f"http://{primary.http_address}/")


def test_a_relay_keeps_the_ships_that_it_has_lost(lab):
    primary = lab.primary(http=True)
    relay = in_step(lab.follower(primary, name="depot", relay=True, http=True))
    tied = ("--source", relay.fleet_address)
    dead = in_step(lab.follower(primary, *tied, name="dead"))
    in_step(lab.follower(primary, *tied, name="stolen", token_file=issue(lab, primary, "stolen")))
    browse("lostShip", f"http://{primary.http_address}/", str(dead.process.pid))
    dead.kill()
    primary.call("TOKEN", "REVOKE", "stolen")
    browse("revokedShip", f"http://{relay.http_address}/")


def test_why_a_ship_is_behind(lab):
    primary = lab.primary(http=True)
    relay = in_step(lab.follower(primary, name="depot", relay=True))
    wiring = lab.wiring(0)
    ship = in_step(behind_wiring(wiring, relay, lab, primary, name="aurora", http=True))
    spent = lab.follower(primary, "--monthly-budget", "30kB", name="spent")
    wiring.rates["aurora"] = 40_000
    primary.put({f"key{number}": os.urandom(4000) for number in range(2000)})
    wait_until(lambda: any(row["budget_spent"] for row in primary.status()["fleet"]))
    spent.kill()
    browse("whyBehind", f"http://{primary.http_address}/", f"http://{ship.http_address}/")
    for node in primary, ship:
        assert re.search(r"its link is the limit; .*/s; .* left", lab.run("status", node.address).stdout)
    assert re.search(r"budget_spent .* of 30", lab.run("status", primary.address).stdout)
    ship.kill()


def test_a_phone_and_a_filter_hide_nothing(lab):
    browse("hidesNothing", f"http://{lab.primary(http=True).http_address}/")


def test_twelve_hundred_followers(lab):
    browse("largeFleet", f"http://{lab.primary(http=True).http_address}/")


def test_the_page_shows_just_what_was_chosen(lab):
    browse("choices", f"http://{lab.primary(http=True).http_address}/")


def test_the_page_says_in_words_why_it_shows_nothing(lab):
    browse("words", f"http://{lab.primary(http=True).http_address}/")


def test_a_group(lab):
    browse("group", f"http://{lab.primary(http=True).http_address}/")


def test_a_page_from_another_origin(lab):
    victim, other = lab.primary(http=True), lab.primary(name="other", http=True)
    victim.put({"secret": "cargo"})
    browse("otherOrigin", f"http://{other.http_address}/healthz", victim.http_address, victim.address)
    assert victim.contents() == {b"secret": b"cargo"}
