"""The fleet page and the rules on origins, in headless Chromium. browser.mjs has the steps."""

import shutil

from harness import ROOT, run_program, wait_until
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


def test_twelve_hundred_followers(lab):
    browse("largeFleet", f"http://{lab.primary(http=True).http_address}/")


def test_a_group(lab):
    browse("group", f"http://{lab.primary(http=True).http_address}/")


def test_a_page_from_another_origin(lab):
    victim, other = lab.primary(http=True), lab.primary(name="other", http=True)
    victim.put({"secret": "cargo"})
    browse("otherOrigin", f"http://{other.http_address}/healthz", victim.http_address, victim.address)
    assert victim.contents() == {b"secret": b"cargo"}
