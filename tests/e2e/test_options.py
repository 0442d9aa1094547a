"""Help, option files, passwords and TLS."""

import re
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import ROOT, free_address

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


def test_passwords_stay_out_of_the_process_list_and_the_log(lab):
    for name, content in {
        "full": "\ufefffull secret\r\n",
        "read": "read secret\n",
        "wrong": "guess",
        "empty": "\n",
    }.items():
        (lab.directory / name).write_text(content)
    primary = lab.primary(
        "--password-file",
        lab.directory / "full",
        "--read-password-file",
        lab.directory / "read",
        "--log-level",
        "debug",
        client_options={"password": "full secret"},
    )
    primary.put({"a": "b"})
    lab.run("status", primary.address, expect=5)
    lab.run("status", primary.address, "--password-file", "wrong", expect=5)
    lab.run("status", primary.address, "--password-file", "empty", expect=2)
    shown = lab.run("status", primary.address, "--json", "--password-file", "read").stdout
    assert '"b"' in lab.run("export", primary.address, "--password-file", "read").stdout
    assert lab.run(
        "token", "issue", "x", primary.address, "--password-file", "read", expect=None
    ).returncode in (5, 6)
    assert "secret" not in shown + primary.log() + Path(f"/proc/{primary.process.pid}/cmdline").read_text()


@pytest.mark.sanitized
def test_commands_check_the_certificate(lab):
    for name in ("node", "other"):
        subprocess.run(
            f"openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -addext subjectAltName=IP:127.0.0.1 "
            f"-keyout {name}.key -out {name}.crt".split(),
            cwd=lab.directory,
            check=True,
            capture_output=True,
        )
    primary = lab.primary("--tls-cert", lab.directory / "node.crt", "--tls-key", lab.directory / "node.key")
    lines = "".join(f'{{"key":"{number:05}","value":"{"v" * 1000}"}}\n' for number in range(5000))
    lab.run("import", primary.address, "-", "--tls-ca", "node.crt", input=lines)
    assert lab.run("export", primary.address, "--tls-ca", "node.crt").stdout == lines

    for address, *options in (
        (primary.address, "--tls-ca", "other.crt"),
        (primary.address, "--tls"),
        (f"localhost:{primary.port}", "--tls-ca", "node.crt"),
    ):
        assert "certificate" in lab.run("status", address, *options, expect=1).stderr
    assert "TLS" in lab.run("status", primary.address, expect=None).stderr


@pytest.mark.parametrize("host, announced", [("localhost", "localhost"), ("127.0.0.1", None)])
def test_commands_name_the_host_to_a_tls_front_end(lab, host, announced):
    names = []
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.sni_callback = lambda _socket, name, _context: names.append(name)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        listener.settimeout(60)
        pool.submit(lambda: context.wrap_socket(listener.accept()[0], server_side=True))
        lab.run("status", f"{host}:{listener.getsockname()[1]}", "--tls", expect=1)
    assert names == [announced]
