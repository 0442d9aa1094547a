"""Ending a pin, and reading several keys at one version over HTTP."""

import pytest

from harness.wire import Wire, encode, fetch

pytestmark = pytest.mark.sanitized


def test_a_version_stays_until_every_pin_of_it_has_ended(lab):
    (lab.directory / "users").write_text("user a on >a ~* +@all\nuser b on >b ~* +@read")
    node = lab.primary("--users-file", lab.directory / "users")
    first, second, other = (Wire(node.address) for _ in range(3))
    for wire, user in (first, "a"), (second, "a"), (other, "b"):
        assert wire.call("AUTH", user, user) == "OK"
    version = first.call("COMMIT", "PUT", "k", "old")
    assert [first.call("PIN")[0], first.call("PIN")[0]] == [version] * 2
    first.call("SET", "k", "new")
    assert [other.call("UNPIN", version), second.call("UNPIN", version)] == [0, 1]
    assert other.call("AT", version, "READ", "k")[2] == [b"old"]
    assert [second.call("UNPIN", version), second.call("UNPIN", version)] == [1, 0]
    assert first.call("AT", version, "READ", "k").startswith("EXPIRED")


def test_the_read_password_ends_only_its_own_pins(lab):
    for name in "full", "read":
        (lab.directory / name).write_text(name)
    files = "--password-file", lab.directory / "full", "--read-password-file", lab.directory / "read"
    node = lab.primary(*files, client_options={"password": "full"})
    reader = node.client(password="read").execute_command
    version = node.call("PIN")[0]
    assert reader("PIN")[0] == version
    assert [reader("UNPIN", version), reader("UNPIN", version), node.call("UNPIN", version)] == [1, 0, 1]


def test_it_ends_no_renewal(primary):
    version = primary.call("PIN")[0]
    primary.call("AT", version, "PIN", 60_000, "HOLDER", 7)
    assert primary.call("UNPIN", version) == 1
    assert primary.call("AT", version, "READ", "k")[0] == version


def test_ended_pins_leave_room_for_any_number(primary):
    wire, first = Wire(primary.address), primary.put({"k": "0"}) + 1
    for start in range(first, first + 17_000, 1000):  # a node keeps at most 16,384 versions
        versions = range(start, start + 1000)
        wire.send(b"".join(encode("SET", "k", v) + encode("PIN") + encode("UNPIN", v) for v in versions))
        for version in versions:
            assert [wire.reply(), wire.reply()[0], wire.reply()] == ["OK", version, 1]


def test_several_keys_at_a_pin_over_http(lab):
    node = lab.primary(http=True)
    version = node.put({"a": "1", "b c": b"\xff", "empty": ""})
    assert fetch(node, "/v1/pin", "POST").json["version"] == version
    node.put({"a": "2", "missing": "3"})
    target = f"/v1/read?key=missing&key=b+c&key=a&key=missing&key=empty&at={version}"
    records = [{"key": "b c", "value_base64": "/w=="}, {"key": "a", "value": "1"}]
    assert fetch(node, target).json == {
        "version": version,
        "restore_id": node.restore_id(),
        "records": [None, *records, None, {"key": "empty", "value": ""}],
    }
    assert fetch(node, "/v1/read?key=a").json["records"] == [{"key": "a", "value": "2"}]
    ends = [fetch(node, f"/v1/unpin?version={version}", "POST").json["unpinned"] for _ in range(2)]
    assert ends == [True, False]
    assert fetch(node, target).status == 410
    assert [fetch(node, bad).status for bad in ["/v1/read", "/v1/read?key=", "/v1/unpin"]] == [400, 400, 405]
