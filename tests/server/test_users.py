"""Named users: their keys and rights on both protocols, a reload, and the log of what they did."""

import base64
import hashlib
import signal

import pytest
import redis

from harness import wait_until
from harness.wire import Refusal, Wire, encode, fetch

pytestmark = pytest.mark.sanitized

USERS = f"""\ufeff# As an editor on Windows saves it.\r
user app on >app-pw ~app/* %R~rates/* %W~audit/* ~motd +@all -@dangerous\r
\r
user cleaner on #{hashlib.sha256(b"cleaner-pw").hexdigest()} ~app/* resetchannels +@all\r
user viewer\ton >viewer-pw >other allkeys +@read\r
user gone off >gone-pw ~* +@all\r
user ops on >ops-pw ~* +@admin"""
BEYOND_APP = """
GET secret, GET audit/1, GET motd2, MGET app/1 secret, READ secret, EXISTS secret, STRLEN secret,
GETRANGE secret 0 1, TYPE secret, TTL secret, RANGE app/ b, AT {version} READ secret,
AT {version} RANGE a z, CHANGES 0 app/ b, CHANGES {version} s t BLOCK 99999, AT {version} CHANGES 0 s t,
SET secret 2, SET rates/1 2, SET audit/1 2 GET, MSET app/1 2 secret 2, MSETNX app/2 2 new 2, SETNX new 2,
APPEND rates/1 2, APPEND audit/1 2, COMMIT IFUNWRITTEN audit/1 1,
INCR rates/1, INCR audit/1, GETSET audit/1 2, GETDEL audit/1, GETDEL rates/1,
DEL audit/1, UNLINK audit/2, SETNX audit/1 2, MSETNX app/2 2 audit/2 2, SET audit/1 2 NX, SET audit/2 2 XX,
DEL app/1 secret, UNLINK secret, COMMIT IF secret 1 PUT app/1 2, COMMIT IFABSENT audit/2,
COMMIT ADD secret 1, COMMIT DELRANGE app/ app0, BACKUP, TOKEN ISSUE x, DELTA BEGIN, GIVEUP x,
GROUP TAKEOVER
"""


@pytest.fixture
def node(lab):
    (lab.directory / "users").write_text(USERS)
    (lab.directory / "password").write_text("root-pw")
    files = "--users-file", lab.directory / "users", "--password-file", lab.directory / "password"
    node = lab.primary(*files, http=True, client_options={"password": "root-pw"})
    node.put(dict.fromkeys(["app/1", "audit/1", "motd", "motd2", "rates/1", "secret"], "1"))
    return node


def log_in(node, user):
    wire = Wire(node.address)
    assert wire.call("AUTH", user, f"{user}-pw") == "OK"
    return wire


def reload(lab, node, text, outcome="reloaded"):
    before = node.log().count(outcome)
    (lab.directory / "users").write_text(text)
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: node.log().count(outcome) > before, outcome)


def test_a_user_needs_its_own_password(node):
    for words in ["app", "viewer-pw"], ["app-pw"], ["app", "root-pw"], ["gone", "gone-pw"], ["who", "app-pw"]:
        assert Wire(node.address).call("AUTH", *words).startswith("NOAUTH")
    wire = Wire(node.address)
    assert wire.call("HELLO", 3, "AUTH", "viewer", "other") and wire.call("ACL", "WHOAMI") == b"viewer"


def test_no_request_reaches_beyond_a_users_keys(node):
    wire, before = log_in(node, "app"), node.contents()
    version = wire.call("PIN")[0]
    for request in BEYOND_APP.format(version=version).split(","):
        assert wire.call(*request.split()).startswith("NOPERM"), request
        wire.send(encode("MULTI") + encode("INCR", "app/1") + encode(*request.split()) + encode("EXEC"))
        assert [wire.reply() for _ in range(4)][-1].startswith("EXECABORT"), request
    assert wire.call("WATCH", "secret").startswith("NOPERM") and node.contents() == before

    assert wire.call("KEYS", "*") == [b"app/1", b"motd", b"rates/1"]
    client = redis.Redis("127.0.0.1", node.port, username="app", password="app-pw")
    assert list(client.scan_iter(count=1)) == wire.call("KEYS", "*")
    for request in "INCR app/1", "GET rates/1", "SET audit/1 x", "RANGE app/ app0", "CHANGES 0 app/ app0":
        assert not isinstance(wire.call(*request.split()), Refusal), request


def test_a_user_that_may_only_write_gets_the_same_replies_whether_or_not_a_key_is_there(node):
    def replies(key):
        wire = log_in(node, "app")
        wire.send(b"".join(encode(*each) for each in (["MULTI"], ["COMMIT", "DEL", key], ["EXEC"])))
        version = [wire.reply() for _ in range(3)][-1][0]
        return wire.call("COMMIT", "DEL", key) - version, wire.call("SET", key, "2", "KEEPTTL")

    assert replies("audit/1") == replies("audit/2") == (1, "OK")


def test_only_a_user_of_all_keys_sees_the_fleet(node):
    for user, allowed in {"app": False, "cleaner": False, "viewer": True, "ops": True}.items():
        headers = {"Authorization": "Basic " + base64.b64encode(f"{user}:{user}-pw".encode()).decode()}
        for path in "/", "/metrics", "/v1/lag", "/v1/status?fleet=true":
            assert fetch(node, path, headers=headers).status == (200 if allowed else 403), (user, path)
        assert (b'"fleet":' in fetch(node, "/v1/status", headers=headers).body) == allowed
        wire = log_in(node, user)
        assert isinstance(wire.call("STATUS", "FLEET"), Refusal) != allowed
        assert b'"role":"primary"' in wire.call("STATUS")


def test_each_right_is_apart_and_the_grave_ones_are_logged(node):
    requests = [
        "GET app/1",
        "SET app/1 2",
        "COMMIT DELRANGE app/ app0",
        "COMMIT DELRANGE a z",
        "TOKEN ISSUE ship",
    ]
    for user, allowed in {"viewer": [0], "app": [0, 1], "cleaner": [0, 1, 2], "ops": [4]}.items():
        replies = [log_in(node, user).call(*request.split()) for request in requests]
        assert [i for i, reply in enumerate(replies) if not str(reply).startswith("NOPERM")] == allowed
    node.call("COMMIT", *["DELRANGE", "x\n", "y"] * 20, "DELRANGE", "", "")
    wait_until(lambda: 'DELRANGE 5 more times in that commit, between "" and ""' in node.log())
    logged = [line.split("user ")[1].split(" ", 4) for line in node.log().splitlines() if " sent " in line]
    assert all(words[2].startswith("127.0.0.1:") for words in logged)
    assert [(words[0], words[4]) for words in logged[:3]] == [
        ("cleaner", 'DELRANGE "app/" "app0"'),
        ("ops", 'TOKEN "ISSUE" "ship"'),
        ("default", r'DELRANGE "x\x0a" "y"'),
    ]


def test_an_archives_repeated_request_is_logged_once_for_each_user(node):
    for _ in range(3):
        log_in(node, "ops").call("DELTA", "MAKE", "ticket", "TRUST")
        log_in(node, "ops").call("DELTA", "MAKE", "ticket")
    other = Wire(node.address)
    other.call("AUTH", "root-pw")
    other.call("DELTA", "MAKE", "ticket", "TRUST")
    wait_until(lambda: "user default at" in node.log())
    logged = [line for line in node.log().splitlines() if "user ops at" in line]
    assert ["once an hour" in line for line in logged] == [True, False, False, False]


def test_the_same_holds_over_http(node):
    def status(user, path, *operations):
        headers = {"Authorization": "Basic " + base64.b64encode(f"{user}:{user}-pw".encode()).decode()}
        return fetch(
            node, path, body={"operations": operations} if operations else None, headers=headers
        ).status

    for path in "keys/app/1", "range?start=app/&end=app0", "changes?since=0&start=app/&end=app0", "status":
        assert status("app", f"/v1/{path}") == 200
    for path in "keys/secret", "keys/absent", "range", "changes?since=0", "changes?since=9&block_ms=99999":
        assert status("app", f"/v1/{path}") == 403
    purge = {"op": "delrange", "start": "app/", "end": "app0"}
    for operation in purge, {"op": "ifabsent", "key": "x"}, {"op": "put", "key": "x", "value": "v" * 100_000}:
        assert status("app", "/v1/commit", operation) == 403
    assert [status(user, "/v1/commit", purge) for user in ("viewer", "gone", "cleaner")] == [403, 401, 200]
    wait_until(lambda: "user cleaner at" in node.log())


def test_an_export_holds_to_its_users_keys(lab, node):
    (lab.directory / "own").write_text("app-pw")
    export = "export", node.address, "--user", "app", "--password-file", "own"
    refused = lab.run(*export, expect=5)
    assert '"app/" up to "app0"' in refused.stderr and "secret" not in refused.stdout
    assert lab.run(*export, "--start", "app/", "--end", "app0").stdout == '{"key":"app/1","value":"1"}\n'
    lab.run("import", *export[1:], "-", input='{"key":"app/2","value":"2"}\n')
    assert node.read("app/2") == b"2"


def test_a_reload_reaches_open_connections(lab, node):
    app, queuing, viewer, cleaner = (log_in(node, user) for user in ("app", "app", "viewer", "cleaner"))
    for wire in queuing, cleaner:
        assert [wire.call("MULTI"), wire.call("INCR", "app/1")] == ["OK", "QUEUED"]
    reload(lab, node, "user app on >app-pw +get", "cannot reload")
    assert app.call("GET", "app/1") == b"1"
    reload(lab, node, "user app on >new-pw ~secret +@read\nuser cleaner on >cleaner-pw ~app/* +@all")
    assert app.call("GET", "app/1").startswith("NOPERM") and app.call("GET", "secret") == b"1"
    assert queuing.call("EXEC").startswith("EXECABORT") and cleaner.call("EXEC") == [2]
    assert viewer.rest() == b"" and Wire(node.address).call("AUTH", "viewer", "viewer-pw").startswith(
        "NOAUTH"
    )


@pytest.mark.parametrize(
    "text, said",
    [
        ("", "no user"),
        ("hunter2", "line 1"),
        ("\nuser a on hunter2 ~*", "line 2: word 4"),
        ("user a on nopass ~* +@read", "needs a password"),
        ("user a on >hunter2 ~a*b", "~prefix*"),
        ("user a on >hunter2 ~* +@all -del", "word 7"),
        ("user a on >hunter2 ~a* +@admin", "needs ~*"),
        ("user a off\nuser a off", "another line"),
        pytest.param(
            "user a off" + "".join(f" ~{i}/*" for i in range(257)), "256 separate prefixes", id="257"
        ),
    ],
)
def test_a_rule_that_would_not_hold_stops_the_start(lab, text, said):
    (lab.directory / "users").write_text(text)
    refusal = lab.refusal_to_start(lab.primary("--users-file", lab.directory / "users", start=False))
    assert said in refusal and "hunter2" not in refusal
