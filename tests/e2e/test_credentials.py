"""How commands use passwords and TLS, and who may read their files."""

import socket
import ssl
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest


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
    cert, key = lab.certificate("node")
    lab.certificate("other")
    primary = lab.primary("--tls-cert", cert, "--tls-key", key)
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


def test_only_their_owner_can_read_the_files_that_commands_write(lab, primary, follower):
    def write(*words):
        lab.run(*words, umask=0)
        assert stat.S_IMODE((lab.directory / words[-1]).stat().st_mode) == 0o600, words

    write("delta", "ticket", follower.address, "ship.ticket")
    follower.wait_version(primary.put({"a": "1"}))
    write("delta", "make", primary.address, "ship.ticket", "ship.delta")
    write("backup", primary.address, "all.backup")
    write("export", primary.address, "--output", "all.jsonl")
    write("token", "issue", "ship", "--address", primary.address, "--output", "ship.token")
