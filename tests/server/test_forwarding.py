"""What a follower forwards to the primary, and with which rights, while nothing fails."""

import http.client
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness import wait_until
from harness.forwarding import SLOW, in_step, issue, writer
from harness.wire import Wire, encode, fetch

pytestmark = pytest.mark.sanitized


@pytest.fixture
def ship(lab, primary):
    """It holds a/ and b/, writes a/ and out/, and reaches only a relay."""
    primary.put({"a/1": "old", "b/1": "old", "secret": "old"})
    primary.call("SLICE", "SET", "north", "PREFIX", "a/", "PREFIX", "b/")
    token = issue(lab, primary, "ship", "--slice", "north", "--write", "a/", "--write", "out/")
    relay = in_step(lab.follower(primary, relay=True))
    options = *SLOW, "--plain-reads", "--source", relay.fleet_address
    node = lab.follower(primary, *options, token_file=token, http=True)
    node.wait_version(primary.version())
    return node


def random_request(draw):
    key, other = (f"k{draw.randrange(4)}" for _ in range(2))
    value = draw.choice(["1", "text", "x" * 70_000])
    requests = f"""SET {key} {value}, SET {key} {value} NX GET, SET {key} 1 BAD, MSET {key} 1 {other} 2,
        DEL {key} {other}, GETDEL {key}, APPEND {key} 7, GET {key}, MGET {key} {other}, EXISTS {key}, KEYS k*,
        INCR {key}, PING, MULTI, EXEC, EXEC, DISCARD, WATCH {key}, UNWATCH, NOSUCH, SET,
        COMMIT IFABSENT {key} PUT {key} 1"""
    return draw.choice(requests.split(",")).split()


@pytest.mark.parametrize("protocol", [2, 3])
def test_any_pipeline_gets_the_replies_that_a_primary_gives(lab, primary, protocol):
    draw = random.Random(protocol)
    depot = writer(lab, primary, "--plain-reads")
    wires = [Wire(node.address) for node in (depot, lab.primary(name="twin"))]
    for wire in wires:
        wire.call("HELLO", protocol)
    for _ in range(300):
        requests = [random_request(draw) for _ in range(draw.choice([1, 1, 3, 40]))]
        replies = []
        for wire in wires:
            wire.send(b"".join(encode(*request) for request in requests))
            replies.append([wire.reply() for _ in requests])
        assert replies[0] == replies[1], requests


def test_a_connection_reads_its_own_write_and_others_read_the_followers_version(primary, ship):
    wire, other = Wire(ship.address), Wire(ship.address)
    version = wire.call("COMMIT", "IF", "b/1", "old", "PUT", "a/1", "new")
    assert wire.call("READ", "a/1") == [version, primary.restore_id(), [b"new"]]
    assert wire.call("LASTREAD", "EPOCH") == wire.call("LASTCOMMIT")
    assert wire.call("LASTCOMMIT")[0] == version
    assert [wire.call("GET", "a/1"), wire.call("RANGE", "a/", "a0")[2]] == [b"new", [b"a/1", b"new"]]
    assert [wire.call(*words.split()) for words in ("MULTI", "GET a/1", "EXEC")][-1] == [b"new"]
    assert wire.call("PIN").startswith("TIMEOUT")
    time.sleep(3)  # the idle channel closes
    assert wire.call("GET", "a/1") == b"new"
    assert other.call("READ", "a/1") == [version - 1, ship.restore_id(), [b"old"]]


def test_reads_return_to_the_follower_once_it_has_the_write(lab, primary):
    depot = writer(lab, primary)
    wire = Wire(depot.address)
    version = wire.call("COMMIT", "PUT", "k", "1")
    depot.wait_version(version)
    primary.kill()
    assert wire.call("READ", "k") == [version, depot.restore_id(), [b"1"]]


@pytest.mark.parametrize("pace", ["0", "1s"])
def test_they_return_under_load_too_and_never_go_back(lab, primary, pace):
    depot = writer(lab, primary, "--pace", pace)
    wire, busy, seen = Wire(depot.address), Wire(primary.address), 0

    def reads_locally():
        nonlocal seen
        for _ in range(20):
            busy.call("INCR", "busy")
            version, restore_id, values = wire.call("READ", "k")
            assert version >= seen and values == [b"%d" % number]
            seen = version
        return restore_id == depot.restore_id()

    for number in range(5):
        wire.call("SET", "k", number)
        wait_until(reads_locally)


def test_latest_gives_the_primarys_answer_and_binds_no_later_read(lab, primary):
    follower = in_step(lab.follower(primary, *SLOW, http=True))
    version, wire = primary.put({"hold/7": "dangerous"}), Wire(follower.address)
    for node in primary, follower:
        assert node.call("LATEST", "READ", "hold/7") == primary.call("READ", "hold/7")
        assert node.call("LATEST", "RANGE", "hold/", "hold0") == primary.call("RANGE", "hold/", "hold0")
    wire.send(encode("SET", "k", 1) + encode("LATEST", "GET", "hold/7") + encode("SET", "k", 1))
    assert [wire.reply()[:8] for _ in range(3)] == ["READONLY", b"dangerou", "READONLY"]
    assert wire.call("READ", "hold/7") == [version - 1, follower.restore_id(), [None]]
    for path in "keys/hold/7?", "range?", "read?key=hold/7&":
        response = fetch(follower, f"/v1/{path}latest=true")
        assert b"dangerous" in response.body and response.headers["Tidemark-Version"] == str(version)
    assert fetch(follower, "/v1/keys/hold/7?latest", "HEAD").headers["Content-Length"] == "9"
    assert fetch(follower, "/v1/keys/hold/7").status == 404
    for bad in "SET k 1", "PIN", "CHANGES 0 a z", "AT 1 READ k", "LATEST READ k", "INFO":
        assert wire.call("LATEST", *bad.split()).startswith("ERR LATEST cannot")


def test_nothing_reaches_beyond_the_token(primary, ship):
    wire, before = Wire(ship.address), primary.version()
    beyond = """SET b/1 x, MSET a/1 x secret x, COMMIT IF secret old PUT a/1 x, WATCH secret,
        COMMIT IFABSENT out/1 PUT out/1 x, COMMIT DELRANGE a/ b0, INCR out/1, GETDEL out/1,
        LATEST READ secret, LATEST RANGE a/ z, LATEST KEYS *"""
    for request in beyond.split(","):
        assert wire.call(*request.split()).startswith("NOPERM"), request
    replies = [wire.call(*words.split()) for words in ("MULTI", "SET a/1 x", "GET secret", "EXEC")]
    assert replies[-1].startswith("NOPERM")
    assert wire.call("LATEST", "KEYS", "a/*") == [b"a/1"]
    assert fetch(ship, "/v1/keys/secret?latest").json["error"] == "NOPERM"
    assert fetch(ship, "/v1/commit", body={"operations": [{"op": "del", "key": "b/1"}]}).status == 403
    assert primary.version() == before
    assert wire.call("SET", "out/1", "blind") == "OK" and primary.read("out/1") == b"blind"


def test_after_a_write_a_pattern_beyond_the_slice_still_gets_no_part_of_its_keys(ship):
    wire = Wire(ship.address)
    assert wire.call("KEYS", "*").startswith("OUTSIDE") and wire.call("SET", "a/2", "new") == "OK"
    for request in "KEYS *", "KEYS secret", "SCAN 0":
        assert str(wire.call(*request.split())).startswith("NOPERM"), request
    assert wire.call("KEYS", "a/*") == [b"a/1", b"a/2"]


def test_a_scan_goes_on_wherever_each_call_is_answered(lab, primary):
    keys = [b"%03d\r\n" % number for number in range(200)]
    primary.put(dict.fromkeys(keys, ":1"))
    depot = writer(lab, primary, *SLOW, "--plain-reads")
    reader, wrote = Wire(depot.address), Wire(depot.address)
    assert wrote.call("SET", keys[0], ":2") == "OK"

    def in_a_transaction(*scan):
        for request in ["MULTI"], ["MGET", *keys[:2]], ["SCAN", ":"], scan, ["SET", keys[0], ":2"]:
            wrote.call(*request)
        values, refusal, page, _ = wrote.call("EXEC")
        assert (values, refusal) == ([b":2", b":1"], "ERR invalid cursor")
        return page

    ways = reader.call, wrote.call, in_a_transaction, lambda *scan: reader.call("LATEST", *scan)
    cursor, found = 0, []
    for call in ways * 5:
        cursor, page = call("SCAN", int(cursor))
        found += page
    assert (cursor, found) == (b"0", keys)


def test_the_followers_users_keep_their_limits(lab, primary):
    (lab.directory / "users").write_text("user app on >a ~a/* +@read +@write\nuser viewer on >v ~* +@read")
    options = "--users-file", lab.directory / "users"
    depot = writer(lab, primary, *options, client_options={"username": "app", "password": "a"})
    wire = Wire(depot.address)
    assert wire.call("LATEST", "READ", "b").startswith("NOAUTH")
    requests = (
        "AUTH app a,SET a/1 1,SET b 1,LATEST GET b,COMMIT DELRANGE a/ a0,AUTH viewer v,LATEST GET b,SET a/1 2"
    )
    wire.send(b"".join(encode(*words.split()) for words in requests.split(",")))
    replies = [str(wire.reply()).split()[0] for _ in requests.split(",")]
    assert replies == ["OK", "OK", "NOPERM", "NOPERM", "NOPERM", "OK", "None", "NOPERM"]


def test_ids_are_the_primarys(primary, ship):
    commit = "COMMIT", "ID", "once", "SINCE", ship.version(), "ADD", "a/n", 1
    assert ship.call(*commit) == ship.call(*commit) == primary.call(*commit)
    assert Wire(ship.address).call(*commit[:-1], 2).startswith("IDREUSED")
    assert primary.read("a/n") == b"1"


def test_after_a_conflict_it_reads_what_it_conflicted_with(primary, ship):
    primary.put({"a/1": "theirs"})
    wire = Wire(ship.address)
    assert wire.call("COMMIT", "IF", "a/1", wire.call("GET", "a/1"), "PUT", "a/1", "mine").startswith(
        "CONFLICT"
    )
    assert wire.call("GET", "a/1") == b"theirs"


def test_redis_pys_optimistic_transactions_lose_no_update(lab, primary):
    depot = writer(lab, primary, *SLOW)

    def add_one(pipeline):
        value = int(pipeline.get("n") or 0)
        pipeline.multi()
        pipeline.set("n", value + 1)

    def count(node):
        client = redis.Redis("127.0.0.1", node.port)
        for _ in range(50):
            client.transaction(add_one, "n")

    with ThreadPoolExecutor() as pool:
        list(pool.map(count, [depot, depot, depot, primary]))
    assert primary.read("n") == b"200"


def test_over_http_a_connection_commits_and_reads_its_write(primary, ship):
    connection = http.client.HTTPConnection(ship.http_address)
    body = json.dumps({"operations": [{"op": "put", "key": "a/1", "value": "new"}]})
    connection.request("POST", "/v1/commit", body, {"Content-Type": "application/json"})
    response = connection.getresponse()
    assert json.load(response) == {"version": primary.version()} and response.headers["Tidemark-Epoch"]
    for path in "keys/a/1", "range?start=a/&end=a0", "read?key=a/1":
        connection.request("GET", f"/v1/{path}")
        assert b"new" in connection.getresponse().read()
    assert fetch(ship, "/v1/keys/a/1").body == b"old"
    conflict = {"operations": [{"op": "ifabsent", "key": "a/1"}]}
    assert fetch(ship, "/v1/commit", body=conflict, headers={"Connection": "close"}).status == 409


def test_the_largest_values_pass_and_a_client_that_does_not_read_holds_up_nobody(primary, ship):
    value, deaf, wire = random.randbytes(16 << 20), Wire(ship.address), Wire(ship.address)
    assert wire.call("MSET", "a/1", value, "a/2", value[::-1]) == "OK"
    deaf.send(encode("LATEST", "GET", "a/2") * 40)
    assert wire.call("GET", "a/1") == value
    assert all(deaf.reply() == value[::-1] for _ in range(40))


def test_a_changed_slice_and_a_revocation_take_effect_on_an_open_connection(primary, ship):
    wire = Wire(ship.address)
    assert wire.call("LATEST", "GET", "b/1") == b"old"
    primary.call("SLICE", "SET", "north", "PREFIX", "a/", "PREFIX", "secret")
    assert wire.call("LATEST", "GET", "b/1").startswith(("NOPERM", "TIMEOUT", "OFFLINE"))
    wait_until(lambda: wire.call("LATEST", "GET", "secret") == b"old")
    assert wire.call("LATEST", "GET", "b/1").startswith("NOPERM")
    primary.call("TOKEN", "REVOKE", "ship")
    assert wire.call("SET", "a/1", "late").startswith(("TIMEOUT", "OFFLINE"))
    assert wire.call("LATEST", "GET", "a/1").startswith(("TIMEOUT", "OFFLINE"))
    assert primary.read("a/1") == b"old"


def test_a_token_is_slowed_to_its_rate_and_others_are_not(lab):
    primary = lab.primary("--max-forwarded", 200)
    greedy, modest = (Wire(writer(lab, primary, name=name).address) for name in ("greedy", "modest"))
    began = time.monotonic()
    greedy.send(encode("INCR", "n") * 1000)
    assert modest.call("SET", "k", 1) == "OK" and int(primary.read("n") or 0) < 1000
    assert [greedy.reply() for _ in range(1000)] == list(range(1, 1001))
    assert time.monotonic() - began > 4.5


def test_clients_that_do_not_read_count_in_the_primarys_buffers(lab, primary):
    primary.put({"k": "x" * 100_000})
    follower = in_step(lab.follower(primary))
    wires = [Wire(follower.address).send(encode("LATEST", "GET", "k") * 300) for _ in range(10)]
    wait_until(lambda: int(primary.info()["clients_buffered_bytes"]) > 10 * 400_000)
    for wire in wires:
        wire.close()
    wait_until(lambda: int(primary.info()["clients_buffered_bytes"]) == 0)


def test_an_empty_prefix_is_not_taken_for_every_key(lab, primary):
    assert "--write-all" in lab.run("token", "issue", "x", primary.address, "--write", "", expect=2).stderr


def listed_writes(lab, primary):
    rows = [line.split() for line in lab.run("token", "list", primary.address).stdout.splitlines()[1:]]
    return {row[0]: row[4:] for row in rows}


def test_the_list_of_tokens_keeps_what_each_may_write(lab, group):
    first = group.primary()
    issue(lab, first, "ship", "--write", "a/", "--write", "out/")
    issue(lab, first, "depot", "--write-all")
    wanted = {"ship": ["a/", "out/"], "depot": ["(everything)"], "join": ["(nothing)"]}
    assert listed_writes(lab, first) == wanted
    lists = [member.directory / "fleet" for member in group.members]
    wait_until(lambda: all(file.exists() and b"depot" in file.read_bytes() for file in lists))
    lab.run("switchover", first.address)
    assert group.primary() is not first and listed_writes(lab, group.primary()) == wanted


def test_the_list_of_tokens_keeps_that_through_a_restart(lab, primary):
    issue(lab, primary, "ship", "--write", "a/")
    primary.stop()
    primary.start().wait_version(0)
    assert listed_writes(lab, primary)["ship"] == ["a/"]


def test_both_ends_count_forwarded_requests(lab, primary, ship):
    wire = Wire(ship.address)
    assert [wire.call("SET", "a/1", "new"), wire.call("LATEST", "GET", "a/1")] == ["OK", b"new"]
    assert int(primary.info()["clients_requests_from_followers"]) == 2
    primary.kill()
    assert wire.call("SET", "a/1", "lost").startswith(("OFFLINE", "TIMEOUT"))
    assert [int(ship.info()[f"clients_{name}"]) for name in ("forwarded", "forwarded_unanswered")] == [3, 1]
    assert b"\ntidemark_forwarded_total 3\n" in fetch(ship, "/metrics").body


def test_a_token_leaves_connections_for_others_and_gets_its_own_back(lab):
    primary = lab.primary("--max-connections", 80)
    greedy, modest = (writer(lab, primary, name=name) for name in ("greedy", "modest"))
    wires = [Wire(greedy.address) for _ in range(80)]
    assert 25 <= [wire.call("WATCH", "k") for wire in wires].count("OK") <= 30
    assert Wire(modest.address).call("SET", "k", 1) == "OK"
    for wire in wires:
        wire.close()
    wait_until(lambda: Wire(greedy.address).call("SET", "k", 2) == "OK")
