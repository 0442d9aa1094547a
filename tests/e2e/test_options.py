"""Help, usage errors, defaults and option files."""

import re
import signal
import time

import pytest

from harness import ROOT, free_address, wait_until

COMMANDS = (
    "init,primary,follower,cluster,status,verify,compact,backup,restore,promote,token issue,token revoke,"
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
        ("follower db --primary a:1 --token-file t --max-rate 10Mb/s", "bits or bytes"),
        ("follower db --primary a:1 --token-file t --max-rate 10MBps", "bits or bytes"),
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
        ("cache_mb = 1\ncache-mb = 2", "twice"),
    ],
)
def test_a_bad_option_file_names_the_line(lab, line, cause):
    (lab.directory / "bad.toml").write_text(f"dir = 'db'\n{line}\n")
    message = lab.run("primary", "--config", "bad.toml", expect=2).stderr
    assert "bad.toml, line 2" in message and cause in message


def options_of(lab, *command):
    """Each command below this one, with each of its options and the kind of its value, which a flag lacks."""
    text = lab.run(*command, "--help").stdout
    for name in re.findall(r"^  ([a-z-]+) ", text.partition("Subcommands:")[2].partition("\n\n")[0], re.M):
        if name != "bench":
            yield from options_of(lab, *command, name)
    for names, kind in re.findall(r"^  (-[a-z,-]+)(?: (?!Needs:)([A-Z:{]\S*))?", text, re.M):
        yield from ((command, name, kind) for name in names.split(",") if name.startswith("--"))


def test_no_option_takes_an_empty_value_for_the_next_word_or_for_true(lab):
    options = list(options_of(lab))
    assert (("restore",), "--force", "") in options and (("token", "issue"), "--output", "FILE") in options
    for command, name, kind in options:
        if not kind:
            assert "true or false" in lab.run(*command, f"{name}=", expect=2).stderr, (command, name)
            continue
        assert "a value must come" in lab.run(*command, name, "--config=x", expect=2).stderr, (command, name)
        if name != "--config":
            rest = ["end"] if kind == "START" else []
            for empty in ("", ","):
                said = lab.run(*command, f"{name}={empty}", *rest, "--config=missing.toml", expect=2).stderr
                assert "cannot read missing.toml" in said, (command, name)


def refuses_url(lab, *words, **options):
    said = lab.run(*words, expect=None, timeout=60, **options)
    return said.returncode != 0 and "rclone" in said.stderr and "secret" not in said.stderr


def test_every_path_refuses_a_url(lab):
    url = "s3://me:secret@bucket/north"
    paths = [(command, name) for command, name, kind in options_of(lab) if kind in ("FILE", "DIR")]
    assert (("cluster",), "--tls-key") in paths and (("restore",), "--from") in paths
    for command, name in paths:
        assert refuses_url(lab, *command, name, url), (command, name)
        if name != "--config" and command != ("followers",):
            (lab.directory / "url.toml").write_text(f"{name[2:]} = '{url}'")
            assert refuses_url(lab, *command, "--config", "url.toml"), (command, name)
    for words in (
        *("init", "primary", "follower", "cluster", "verify", "compact", "restore", "promote"),
        *("group dissolve", "bench commits --dir", "delta make ADDR ticket"),
        *(f"{name} ADDR" for name in ("archive", "backup", "import", "export", "diff")),
        *(f"delta {name} ADDR" for name in ("ticket", "make", "apply")),
    ):
        assert refuses_url(lab, *words.replace("ADDR", free_address()).split(), url), words
    (lab.directory / "url.toml").write_text(f"[[follower]]\ndir = '{url}'")
    assert refuses_url(lab, "followers", "--config", "url.toml")
    assert refuses_url(lab, "init", "db", env={"STATE_DIRECTORY": url})
    for other in "GS://bucket", "file:///srv/db", "git+ssh://host/db", "s3:/bucket", "me@host:/srv/db":
        assert refuses_url(lab, "init", other), other
    for remote in (
        "s3:bucket/north",
        "me@host:backups/north",
        "s3:bucket",
        "s3:2024-north",
        "host:file",
        "host:",
    ):
        assert refuses_url(lab, "init", remote), remote
    assert not list(lab.directory.glob("*:*"))


def test_a_local_path_may_have_colons(lab):
    for path in "./s3://bucket", "./s3:bucket", "db-12:00", "db-9:30", "at-12:00/db":
        lab.run("init", path, "--state-dir", "state")
        assert (lab.directory / path / "data").exists()


def test_every_number_is_decimal_and_none_is_empty(lab):
    numbers = [(command, name) for command, name, kind in options_of(lab) if kind.split(":")[0] == "N"]
    assert len(numbers) > 20
    for command, name in numbers:
        for value in ("", "0x10"):
            assert "whole number" in lab.run(*command, f"{name}={value}", expect=2).stderr, (command, name)
    lab.run("init", "db", "--page-size", "010000", expect=2)
    lab.run("init", "db", "--page-size", "08192")


def test_a_flag_in_a_file_is_not_empty(lab):
    for command, name, kind in options_of(lab):
        if not kind and name not in ("--help", "--version"):
            (lab.directory / "flag.toml").write_text(f"{name[2:]} = ''")
            assert "true or false" in lab.run(*command, "--config", "flag.toml", expect=2).stderr


@pytest.mark.parametrize("typed", ["1.10", "1e2", "0x10", "1_000", "+7", "true", "2027-01-08"])
def test_text_in_a_file_stays_as_typed(lab, primary, typed):
    lines = f"\ufeffkey-prefix = {typed} # caf\u00e9\r\nsort-mb = 1_0\r\nkey-column = [ {typed} ]"
    (lab.directory / "import.toml").write_text(lines)
    lab.run("import", primary.address, "-", "--config", "import.toml", input=f"{typed},rate\n/box,10\n")
    assert list(primary.contents()) == [f"{typed}/box".encode()]


def test_a_value_may_look_like_an_option(lab, primary):
    primary.put({"--a": "1", "--end": "2", "--start=": "3"})
    assert lab.run("export", primary.address, "--start=--end", "--end", "--f").stdout.count("\n") == 1
