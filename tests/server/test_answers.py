"""No request is answered OK unless it was carried out."""

import pytest
from harness.wire import Refusal, Wire, fetch

pytestmark = pytest.mark.sanitized

NOT_CARRIED_OUT = """
CLIENT LIST, CLIENT KILL ID 1, CLIENT PAUSE 1000, CLIENT UNPAUSE, CLIENT UNBLOCK 1, CLIENT NO-EVICT ON,
CLIENT NO-TOUCH ON, CLIENT CACHING YES, CLIENT MAINT_NOTIFICATIONS ON, CLIENT NONSENSE, CLIENT SETNAME,
CLIENT SETNAME a b, CLIENT SETINFO COLOUR red, CLIENT ID 1, CONFIG, CONFIG GET, CONFIG DOCS, CONFIG REWRITE,
CONFIG RESETSTAT, COMMAND COUNT, COMMAND GETKEYS SET a b, COMMAND GET, AUTH nobody secret,
HELLO 2 AUTH nobody secret, HELLO 2 SETNAME, AUTH secret, SET a 1 EX 1, SELECT 1, FLUSHALL, SAVE, WAIT 1 0,
RESET x, READONLY, ACL SETUSER a, EXPIRE a 1, SENTINEL FAILOVER g, GROUP SWITCHOVER, GROUP REMOVE a,
FORGET FOLLOWER nobody
"""


def test_what_is_not_carried_out_is_refused(primary):
    wire = Wire(primary.address)
    for request in NOT_CARRIED_OUT.split(","):
        assert isinstance(wire.call(*request.split()), Refusal), request
    assert primary.contents() == {}


def test_a_connection_keeps_what_it_was_told(primary):
    wire, other = Wire(primary.address), Wire(primary.address)
    assert (
        wire.call("HELLO", 3, "SETNAME", "depot")[b"id"]
        == wire.call("CLIENT", "ID")
        != other.call("CLIENT", "ID")
    )
    assert (wire.call("CLIENT", "GETNAME"), other.call("CLIENT", "GETNAME")) == (b"depot", None)
    for request in "SETNAME quay", "SETINFO lib-name mine", "SETINFO LIB-VER 1.2":
        assert wire.call("CLIENT", *request.split()) == "OK"
    for refused in ["HELLO", 2, "SETNAME", "new", "X"], ["CLIENT", "SETNAME", "x" * 513]:
        assert isinstance(wire.call(*refused), Refusal)
    for discarded in "MULTI", "CLIENT SETNAME new", "DISCARD":
        wire.call(*discarded.split())
    assert {b"name=quay", b"lib-name=mine", b"lib-ver=1.2", b"resp=3"} <= set(
        wire.call("CLIENT", "INFO").split()
    )


def test_a_refused_login_gives_no_rights(lab):
    (lab.directory / "password").write_text("secret\n")
    wire = Wire(lab.primary("--password-file", lab.directory / "password").address)
    for request in (
        "AUTH nobody secret",
        "AUTH secret default",
        "HELLO 3 AUTH nobody secret",
        "HELLO 3 AUTH default secret X",
    ):
        reply = wire.call(*request.split())
        assert isinstance(reply, Refusal) and "secret" not in reply
        assert wire.call("PING").startswith("NOAUTH")
    assert wire.call("AUTH", "default", "secret") == "OK"


def test_http_refuses_what_it_would_ignore(lab):
    node = lab.primary(http=True)
    commit = {"operations": [{"op": "put", "key": "a", "value": "1"}]}
    for name in "If-Match", "If-None-Match", "If-Unmodified-Since", "idempotency-key":
        assert fetch(node, "/v1/commit", body=commit, headers={name: '"1"'}).status == 400
    assert node.contents() == {}
    assert fetch(node, "/v1/pin", body={"ttl_ms": 600_000}).status == 400
    assert fetch(node, "/v1/pin", body={}).status == 200
    for path in "/readyz?min_version=9", "/primaryz?group=other":
        assert fetch(node, path).status == 400
