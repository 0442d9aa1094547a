"""SIGHUP reads the passwords and the certificate again."""

import shutil
import signal
import ssl
import time

import pytest
from harness import wait_until
from harness.wire import Wire, fetch

pytestmark = pytest.mark.sanitized


def reload(node, outcome="reloaded"):
    before = node.log().count(outcome)
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: node.log().count(outcome) > before)


def rights(node, password):
    wire = Wire(node.address)
    accepted = wire.call("AUTH", password) == "OK"
    assert accepted == (
        fetch(node, "/v1/status", headers={"Authorization": f"Bearer {password}"}).status == 200
    )
    return accepted and ("full" if wire.call("SET", "a", "1") == "OK" else "read")


def guarded_primary(lab, *options):
    full, read = lab.directory / "full", lab.directory / "read"
    full.write_text("full-1\n"), read.write_text("read-1\n")
    return lab.primary("--password-file", full, "--read-password-file", read, *options, http=True), full, read


def test_old_and_new_passwords_both_work_for_a_while(lab):
    node, full, read = guarded_primary(lab)
    for turn in 2, 3:
        full.write_text(f"full-{turn}\n"), read.write_text(f"read-{turn}\n")
        reload(node)
    for turn in 1, 2, 3:
        assert (rights(node, f"full-{turn}"), rights(node, f"read-{turn}")) == ("full", "read")
    full.write_text("full-4\n"), read.write_text("full-3\n")
    reload(node)
    assert rights(node, "full-3") == "read"


def test_a_login_lasts_while_its_replaced_password_does(lab):
    node, full, _ = guarded_primary(lab, "--stall-timeout", "1s")
    logged_in, waiting = Wire(node.address), Wire(node.address)
    assert logged_in.call("AUTH", "full-1") == waiting.call("AUTH", "full-1") == "OK"
    awaited = logged_in.call("VERSION")[0] + 1
    waiting.send(b"WAITVERSION %d 600000\r\n" % awaited)
    full.write_text("full-2\n")
    reload(node)
    time.sleep(1)  # the node looks at each connection four times meanwhile
    assert logged_in.call("SET", "a", "1") == "OK"
    assert waiting.reply()[0] == awaited


def test_an_old_password_expires_however_often_the_node_reloads(lab):
    node, full, _ = guarded_primary(lab, "--password-grace", "500ms")
    logged_in = Wire(node.address)
    logged_in.call("AUTH", "full-1")
    waiting, reader = Wire(node.address), Wire(node.address)
    assert waiting.call("AUTH", "full-1") == reader.call("AUTH", "read-1") == "OK"
    waiting.send(b"WAITVERSION 1000 600000\r\n")
    full.write_text("full-2\n")
    wait_until(lambda: reload(node) or not Wire(node.address).call("AUTH", "full-1") == "OK")
    assert [rights(node, word) for word in ("full-1", "full-2", "read-1")] == [False, "full", "read"]
    assert logged_in.send(b"SET a 2\r\n").rest() == waiting.rest() == b""
    assert reader.call("READ", "a")[2] != [b"2"]


@pytest.mark.parametrize("content", [None, "", "read-2\n", "x" * 2000])
def test_a_bad_file_changes_nothing(lab, content):
    node, full, read = guarded_primary(lab, "--password-grace", "0")
    read.write_text("read-2\n")
    full.unlink() if content is None else full.write_text(content)
    reload(node, "nothing was changed")
    assert [rights(node, word) for word in ("full-1", "read-1", "read-2")] == ["full", "read", False]


def test_new_connections_get_the_new_certificate(lab):
    (old, old_key), (new, new_key) = lab.certificate("old"), lab.certificate("new")
    cert, key = shutil.copy(old, lab.directory / "cert"), shutil.copy(old_key, lab.directory / "key")
    node = lab.primary("--tls-cert", cert, "--tls-key", key)

    def connect(trusted):
        return Wire(node.address, ssl.create_default_context(cafile=trusted))

    earlier = connect(old)
    shutil.copy(new, cert)
    reload(node, "nothing was changed")  # the key is still the old one
    assert connect(old).call("PING") == "PONG"
    shutil.copy(new_key, key)
    reload(node)
    assert connect(new).call("PING") == "PONG" and earlier.call("PING") == "PONG"
    with pytest.raises(ssl.SSLCertVerificationError):
        connect(old)
