"""Help, usage errors, defaults and option files."""

import re
import signal
import time

import pytest

from harness import ROOT, free_address, wait_until

COMMANDS = (
    "init,primary,follower,cluster,status,verify,backup,restore,promote,token issue,token revoke,"
    "delta ticket,delta make,delta apply,import,export,diff,switchover,group remove"
).split(",")


@pytest.mark.parametrize("command", COMMANDS)
def test_each_command_has_an_example_and_is_in_the_manual(lab, command):
    assert f"tidemark {command} " in lab.run(*command.split(), "--help").stdout.split("Examples:")[1]
    assert f"`{command} " in (ROOT / "docs" / "commands.md").read_text()


@pytest.mark.parametrize("command", COMMANDS)
def test_the_manual_lists_every_option(lab, command):
    manual = "".join((ROOT / "docs" / page).read_text() for page in ("commands.md", "data.md", "group.md"))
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
