"""Passwords and TLS, on both protocols."""

import base64
import os
import ssl
from pathlib import Path

import pytest

from harness import run_program
from harness.wire import Wire, encode, fetch

pytestmark = pytest.mark.sanitized
FULL, READER = "full: secret", "reader-secret"
PUT = {"operations": [{"op": "put", "key": "a", "value": "1"}]}


def basic(password):
    return {"Authorization": "Basic " + base64.b64encode(f"anyone:{password}".encode()).decode()}


@pytest.fixture
def guarded(lab):
    (lab.directory / "full").write_text(FULL + "\n")
    (lab.directory / "reader").write_text(READER + "\n")
    options = ["--password-file", lab.directory / "full", "--read-password-file", lab.directory / "reader"]
    return lab.primary(*options, http=True, client_options={"password": FULL})


def test_nothing_works_before_login(guarded):
    wire = Wire(guarded.address)
    for request in [
        ["READ", "a"],
        ["SET", "a", "1"],
        ["INFO"],
        ["HELLO", 3],
        ["MULTI"],
        ["BACKUP"],
        ["NOSUCH"],
    ]:
        assert wire.call(*request).startswith("NOAUTH"), request
    assert wire.call("HELLO", 3, "AUTH", "default", FULL)[b"proto"] == 3
    assert wire.call("SET", "a", "1") == "OK"
    for path in ["/", "/v1/keys/a", "/v1/range", "/v1/status", "/v1/lag", "/metrics"]:
        assert fetch(guarded, path).status == fetch(guarded, path, headers=basic("wrong")).status == 401
        assert fetch(guarded, path, headers=basic(READER)).status == 200
    assert fetch(guarded, "/healthz").status == fetch(guarded, "/readyz").status == 200


def test_a_stranger_can_neither_buffer_nor_guess_much(guarded):
    assert Wire(guarded.address).send(b"*2\r\n$4\r\nAUTH\r\n$1000000\r\n").rest().startswith(b"-NOAUTH")
    guesses = Wire(guarded.address).send(encode("AUTH", "guess") * 100 + encode("AUTH", FULL)).rest()
    assert guesses.count(b"-NOAUTH") == 5 and b"+OK" not in guesses


def test_the_read_only_password_changes_nothing(guarded):
    wire = Wire(guarded.address)
    assert wire.call("AUTH", READER) == "OK"
    for request in [
        "SET a 1",
        "COMMIT DEL a",
        "BACKUP",
        "TICKET",
        "DELTA BEGIN",
        "TOKEN ISSUE x",
        "TOKEN REVOKE x",
    ]:
        assert wire.call(*request.split()).startswith("READONLY"), request
    assert [wire.call(*words.split()).split()[0] for words in ["MULTI", "SET a 1", "EXEC"]] == [
        "OK",
        "READONLY",
        "EXECABORT",
    ]
    assert fetch(guarded, "/v1/commit", body=PUT, headers=basic(READER)).status == 403
    assert wire.call("READ", "a")[2] == [None]
    assert fetch(guarded, "/v1/commit", body=PUT, headers=basic(FULL)).status == 200
    assert fetch(guarded, "/v1/commit", body=PUT, headers={"Authorization": f"Bearer {FULL}"}).status == 200


def test_no_password_is_shown(guarded):
    wire = Wire(guarded.address)
    shown = [
        wire.call("AUTH", FULL + "x"),
        wire.call("AUTH", FULL),
        wire.call("INFO").decode(),
        guarded.log(),
    ]
    shown += [fetch(guarded, path, headers=basic(FULL)).body.decode() for path in ["/v1/status", "/metrics"]]
    shown.append(Path(f"/proc/{guarded.process.pid}/cmdline").read_text())
    assert "secret" not in "".join(shown)


def test_tls(lab):
    cert, key = lab.certificate("node")
    node = lab.primary("--tls-cert", cert, "--tls-key", key, "--stall-timeout", "3s", http=True)
    tls = ssl.create_default_context(cafile=cert)
    silent = Wire(node.address)

    wire, value = Wire(node.address, tls), os.urandom(3 << 20)
    wire.send(encode("SET", "a", value) + encode("PING") * 5000 + encode("READ", "a"))
    assert [wire.reply() for _ in range(5001)] == ["OK"] + ["PONG"] * 5000
    assert wire.reply()[2] == [value]
    assert fetch(node, "/v1/keys/a", tls=tls).body == value
    assert run_program("redis-cli", "-p", node.port, "--tls", "--cacert", cert, "PING") == "PONG\n"

    assert "TLS" in Wire(node.address).call("SET", "a", "plain")
    assert "TLS" in fetch(node, "/v1/keys/a").json["message"]
    assert silent.rest() == b""


@pytest.mark.filterwarnings("ignore:ssl.TLSVersion.TLSv1.* is deprecated")
def test_clients_need_tls_1_2_and_the_fleet_1_3(lab):
    def versions_spoken(address):
        spoken = []
        for version in ["TLSv1", "TLSv1_1", "TLSv1_2", "TLSv1_3"]:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
            tls.set_ciphers("DEFAULT@SECLEVEL=0")  # or this end would not offer the old versions
            tls.minimum_version = tls.maximum_version = ssl.TLSVersion[version]
            try:
                Wire(address, tls).close()
                spoken.append(version)
            except ssl.SSLError as error:
                # The node must object to the version itself, not to a cipher or a missing token.
                assert error.reason == "TLSV1_ALERT_PROTOCOL_VERSION", version
        return spoken

    cert, key = lab.certificate("node")
    node = lab.primary("--tls-cert", cert, "--tls-key", key, http=True)
    assert versions_spoken(node.address) == versions_spoken(node.http_address) == ["TLSv1_2", "TLSv1_3"]
    assert versions_spoken(node.fleet_address) == ["TLSv1_3"]
