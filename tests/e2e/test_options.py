"""Help, usage errors, defaults, budgets and option files."""

import os
import re
import signal
import time

import pytest

from harness import ROOT, free_address, wait_until
from harness.wire import Wire

MIB = 1 << 20
COMMANDS = (
    "init,primary,follower,cluster,status,verify,backup,restore,promote,token issue,token revoke,"
    "delta ticket,delta make,delta apply,import,export"
).split(",")


@pytest.mark.parametrize("command", COMMANDS)
def test_each_command_has_an_example_and_is_in_the_manual(lab, command):
    assert f"tidemark {command} " in lab.run(*command.split(), "--help").stdout.split("Examples:")[1]
    assert f"`{command} " in (ROOT / "docs" / "commands.md").read_text()


@pytest.mark.parametrize("command", COMMANDS)
def test_the_manual_lists_every_option(lab, command):
    manual = "".join((ROOT / "docs" / page).read_text() for page in ("commands.md", "data.md"))
    options = set(re.findall(r"--[a-z-]+", lab.run(*command.split(), "--help").stdout))
    assert [option for option in options if option not in manual] == []


def test_version_and_exit_codes(lab):
    assert re.fullmatch(r"tidemark \d+\.\d+\.\d+\n", lab.run("--version").stdout)
    assert "Exit codes" in lab.run("--help").stdout
    assert "primary" in lab.run(expect=2).stderr


def test_an_interrupt_stops_a_node_cleanly(lab, primary):
    follower = lab.follower(primary)
    follower.wait_version(primary.put({"a": "1"}))
    for node in (follower, primary):
        node.process.send_signal(signal.SIGINT)
        wait_until(lambda: not node.running)
        assert node.process.returncode == 0
        node.process = None
        assert "stopping" in node.log()


def test_followers_get_no_commit_before_the_next_seal(lab):
    primary = lab.primary("--seal-interval", "600s")
    follower = lab.follower(primary)
    follower.wait_state("in_step")
    for key in "ab":  # The first may be sealed at once.
        version = primary.put({key: "1"})
        time.sleep(0.5)
    assert follower.version() < version
    primary.stop()
    primary.start()
    follower.wait_version(version)


@pytest.mark.parametrize(
    "variables, expected",
    [
        ("STATE_DIRECTORY XDG_STATE_HOME HOME", "STATE_DIRECTORY"),
        ("XDG_STATE_HOME HOME", "XDG_STATE_HOME/tidemark"),
        ("HOME", "HOME/.local/state/tidemark"),
    ],
)
def test_the_default_state_directory(lab, monkeypatch, variables, expected):
    monkeypatch.delenv("XDG_STATE_HOME")
    for name in variables.split():
        monkeypatch.setenv(name, str(lab.directory / name))
    lab.run("init", "db")
    assert [path.parent for path in lab.directory.rglob("*.witness")] == [lab.directory / expected]


def overwrite(node, parts):
    """Commits a MiB of new values, which do not compress, to each of those parts of the keys."""
    for part in parts:
        node.put({f"{part:02}/{number:04}": os.urandom(1024) for number in range(1024)})


def overwrite_until_saved(node, parts, checkpoints):
    """Old pages count toward --pin-mb only once a checkpoint has replaced them."""
    goal = int(node.info()["store_checkpoints"]) + checkpoints
    wait_until(lambda: overwrite(node, parts) or int(node.info()["store_checkpoints"]) >= goal, "checkpoints")


@pytest.mark.parametrize("pin_mb, ends", [(8, True), (64, False)])
def test_a_lone_pin_ends_if_it_keeps_more_than_pin_mb(lab, pin_mb, ends):
    node = lab.primary("--pin-mb", pin_mb, "--cache-mb", 16)
    overwrite(node, range(12))
    node.stop()  # so that the pinned pages are all on disk
    wire = Wire(node.start().address)
    version, old = wire.call("PIN", 600_000)[0], node.read("00/0000")
    overwrite_until_saved(node, range(12), checkpoints=4)
    if ends:
        wait_until(lambda: "EXPIRED" in wire.call("AT", version, "READ", "00/0000"), "the pin to end")
        wait_until(lambda: int(node.info()["store_held_disk_bytes"]) < MIB, "its pages to be freed")
    else:
        assert int(node.info()["store_held_disk_bytes"]) > 12 * MIB
        assert wire.call("AT", version, "READ", "00/0000") == [version, 0, [old]]


def test_a_pin_within_pin_mb_outlasts_writes_to_other_keys(lab):
    node = lab.primary("--pin-mb", 4, "--cache-mb", 16)
    wire, version = Wire(node.address), node.put({"a": "1"})
    assert wire.call("PIN", 600_000)[0] == version
    overwrite_until_saved(node, range(8), checkpoints=30)
    assert wire.call("AT", version, "READ", "a") == [version, 0, [b"1"]]


def test_spools_stay_near_spool_mb(lab, primary):
    def spooled():
        return int(primary.info()["spool_bytes"]) / MIB

    overwrite(primary, range(40))
    wait_until(lambda: int(primary.info()["sealed_version"]) == primary.version(), "the seal")
    slow = lab.follower(primary, "--max-rate", "10kB")
    wait_until(lambda: spooled() > 39, "the default budget to take the whole body")
    slow.stop()
    primary.stop()

    primary.options += ["--spool-mb", "2"]
    primary.start()
    follower, sizes = lab.follower(primary, "--max-rate", "20MB"), []
    wait_until(lambda: sizes.append(spooled()) or follower.info()["snapshots_applied"] == "1")
    # On top of the budget come a window of 8 MiB, and up to nine chunks of 1 MiB that were being packed.
    assert max(sizes) <= 2 + 8 + 9
    follower.wait_version(primary.version())
    assert follower.contents() == primary.contents()


@pytest.mark.parametrize(
    "words, cause",
    [
        ("sail", "sail"),
        ("primary", "required"),
        ("primary db --cache-mb -1", "--cache-mb"),
        ("primary db --cache-mb lots", "--cache-mb"),
        ("follower db --primary a:1 --token-file t --pace 5", "250ms"),
        ("follower db --primary a:1 --token-file t --pace -1s", "250ms"),
        ("follower db --primary a:1 --token-file t --max-rate fast", "10Mbit"),
        ("follower db --primary a:1 --token-file missing.token", "missing.token"),
        ("init db --page-size 5000", "4096,8192,16384"),
        ("init db --state-dir db/state", "inside"),
        ("status nowhere", "host:port"),
        ("export 127.0.0.1:1 --resume", "--output"),
        ("export 127.0.0.1:1 --pin 0", "--pin"),
        ("export 127.0.0.1:1 --format xml", "--format"),
    ],
)
def test_bad_usage_names_the_cause_and_creates_nothing(lab, words, cause):
    assert cause in lab.run(*words.split(), expect=2).stderr
    assert not (lab.directory / "db").exists()


def test_options_come_from_a_file_and_the_command_line_wins(lab, primary):
    config = lab.directory / "follower.toml"
    lines = [f'listen = "{free_address()}"', "cache_mb = 16", 'pace = "50ms"', 'log-level = "error"']
    config.write_text("\ufeff" + "\r\n".join(lines))
    follower = lab.follower(primary, "--config", config)
    follower.wait_state("in_step")
    assert follower.log() == ""

    config.write_text(f'address = "{primary.address}"\njson = true\n')
    assert lab.run("status", "--config", config).stdout.startswith("{")


@pytest.mark.parametrize(
    "line, cause",
    [
        ("lisen = 'a:1'", "lisen"),
        ("listen = a:1", ""),
        ("cache-mb = 'big'", "cache-mb"),
        ("[primary]", "section"),
    ],
)
def test_a_bad_option_file_names_the_line(lab, line, cause):
    (lab.directory / "bad.toml").write_text(f"dir = 'db'\n{line}\n")
    message = lab.run("primary", "--config", "bad.toml", expect=2).stderr
    assert "bad.toml, line 2" in message and cause in message
