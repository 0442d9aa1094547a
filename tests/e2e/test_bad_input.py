"""Wrong directories, garbled fleet frames and failing outputs: a clear error, and nothing lost."""

import random
import signal
import socket
import ssl
from contextlib import suppress

import pytest

from harness import free_address, records, wait_until
from harness.encoding import crc32c


def files_in(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def refusal_of(lab, node):
    """What a node says as it refuses to start. Its files must stay as they are."""
    before = files_in(node.directory)
    message = lab.refusal_to_start(node)
    assert files_in(node.directory) == before
    return message


def test_a_primary_never_creates_a_database(lab):
    assert "tidemark init" in lab.run("primary", "typo", expect=2).stderr
    lab.run("verify", "typo", expect=2)
    lab.run("restore", "typo", expect=2)
    assert not (lab.directory / "typo").exists()


def test_a_running_node_keeps_its_directory_locked(lab, primary, follower):
    follower.wait_version(primary.put({"a": "b"}))
    lab.run("backup", primary.address, "backup")
    attempts = [
        (primary, "primary", "--listen", free_address(), "--fleet-listen", free_address()),
        (primary, "verify"),
        (primary, "restore"),
        (primary, "restore", "--from", "backup"),
        (follower, "restore", "--from", "backup"),
        (follower, "promote", "--force", "--key-file", primary.key_file),
    ]
    for attempt in attempts:
        message = lab.run_on(*attempt, expect=2, timeout=60).stderr
        assert "locked" in message or "in use" in message, attempt
    follower.wait_version(primary.put({"c": "d"}))
    assert follower.contents() == {b"a": b"b", b"c": b"d"}


def test_a_directory_of_other_files_is_left_alone(lab, primary):
    follower = lab.follower(primary, start=False)
    follower.directory.mkdir()
    (follower.directory / "data").write_text("somebody's notes\n" * 5000)
    assert str(follower.directory) in refusal_of(lab, follower)


def test_an_unknown_format_is_refused(lab, primary, follower):
    for node in (follower, primary):
        node.stop()
        for header in node.directory.glob("header.*"):
            content = header.read_bytes()
            content = content[:8] + (99).to_bytes(4, "little") + content[12:-4]
            header.write_bytes(content + crc32c(content).to_bytes(4, "little"))
        assert "format 99" in refusal_of(lab, node)
        assert "format 99" in lab.run_on(node, "verify", expect=2).stderr


def test_a_follower_leaves_a_primary_directory_alone(lab, primary):
    primary.put({"a": "b"})
    primary.stop()
    options = (
        "--primary",
        primary.fleet_address,
        "--token-file",
        primary.token_file,
        "--listen",
        free_address(),
    )
    assert "primary" in lab.run_on(primary, "follower", *options, expect=2, timeout=60).stderr
    assert primary.start().read("a") == b"b"


def test_a_follower_of_another_database_keeps_its_data(lab, primary, follower):
    follower.wait_version(primary.put({"a": "b"}))
    follower.stop()
    other = lab.primary(name="other")
    other.put({"x": "y"})
    options = ("--primary", other.fleet_address, "--token-file", other.token_file, "--listen", free_address())
    assert "database" in lab.run_on(follower, "follower", *options, expect=2, timeout=60).stderr
    follower.start().wait_state("in_step")
    assert follower.contents() == {b"a": b"b"}


@pytest.mark.parametrize("address", ["[::1", "127.0.0.1", "127.0.0.1:65536"])
def test_a_malformed_listening_address_is_refused(lab, address):
    node = lab.primary(start=False)
    node.address = address
    assert "not an address" in lab.refusal_to_start(node)


def test_a_taken_address_is_an_error(lab, primary):
    other = lab.primary(name="other", start=False)
    other.address = primary.address
    assert primary.address in lab.refusal_to_start(other, expect=1)


def test_an_open_address_needs_a_password(lab):
    node = lab.primary(start=False)
    node.address = f"0.0.0.0:{node.port}"
    assert "password" in lab.refusal_to_start(node)


@pytest.mark.sanitized
def test_garbled_fleet_frames_close_only_their_own_link(primary, follower):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(primary.token_file)
    context.set_alpn_protocols(["tidemark/6"])
    host, port = primary.fleet_address.split(":")
    noise = random.Random(1)
    for size in (1, 5, 40, 300, 70_000):
        body = noise.randbytes(size)
        for garbage in (body, size.to_bytes(4, "little") + body, b"\xff" * size):
            for wrap in (lambda plain: plain, context.wrap_socket):
                with wrap(socket.create_connection((host, port), timeout=30)) as link, suppress(
                    ConnectionError, ssl.SSLError
                ):
                    link.sendall(garbage)
    follower.wait_version(primary.put({"still": "here"}))
    assert follower.read("still") == b"here"


def test_a_command_says_so_when_the_address_is_not_for_clients(lab):
    primary = lab.primary(http=True)
    for address in (primary.fleet_address, primary.http_address):
        assert "--listen" in lab.run("status", address, expect=1).stderr


def test_sync_followers_is_refused_with_what_replaces_it(lab):
    (lab.directory / "old.toml").write_text("sync-followers = 1\n")
    for words in ["--sync-followers", "1"], ["--config", "old.toml"]:
        assert "--group NAME --members A,B" in lab.run("primary", "db", *words, expect=2).stderr


def test_a_frozen_node_times_out(lab, primary):
    primary.process.send_signal(signal.SIGSTOP)
    wait_until(primary.is_frozen)
    assert "not answered" in lab.run("status", primary.address, "--timeout", "200ms", expect=1).stderr


@pytest.mark.parametrize("command", ["backup", "export"])
def test_a_full_output_disk_harms_no_earlier_file(lab, primary, command):
    primary.put(records(3000))
    output = lab.directory / "output"
    output.write_text("last week's")
    assert "output" in lab.run(command, primary.address, output, file_size_limit=10_000, expect=4).stderr
    assert output.read_text() == "last week's"
    assert not list(lab.directory.glob("output.*"))
