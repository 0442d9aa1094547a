"""What Redis's requests do here that a comparison with Redis cannot show."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness.wire import Wire, encode, fetch

pytestmark = pytest.mark.sanitized
MIB = 1 << 20
PLAIN_READS = [
    "GET a",
    "MGET a",
    "EXISTS a",
    "STRLEN a",
    "GETRANGE a 0 1",
    "TYPE a",
    "TTL a",
    "SCAN 0",
    "KEYS *",
]


@pytest.fixture
def wire(primary):
    return Wire(primary.address)


def pipeline(wire, *requests):
    wire.send(b"".join(encode(*(each.split() if isinstance(each, str) else each)) for each in requests))
    return [wire.reply() for _ in requests]


def transaction(wire, *requests):
    return pipeline(wire, "MULTI", *requests, "EXEC")[-1]


def test_only_the_primary_serves_plain_reads_unless_the_operator_chooses(lab):
    pair = lab.pair()
    primary, (standby,) = pair.primary(), pair.standbys()
    strict, plain = lab.follower(primary), lab.follower(primary, "--plain-reads")
    version = primary.put({"a": "1"})
    for node in strict, standby, plain:
        node.wait_version(version)
        assert Wire(node.address).call("WATCH", "a").startswith("READONLY")
    for node in strict, standby:
        for refusal in pipeline(Wire(node.address), *PLAIN_READS):
            assert refusal.startswith("READONLY") and "--plain-reads" in refusal and "READ" in refusal
        assert transaction(Wire(node.address), "GET a").startswith("EXECABORT")
    wire = Wire(plain.address)
    assert pipeline(wire, *PLAIN_READS) == pipeline(Wire(primary.address), *PLAIN_READS)
    assert wire.call("LASTREAD") == [version, plain.restore_id()]
    refused, value = pipeline(wire, "INCR a", "GET a")
    assert refused.startswith("READONLY") and value == b"1"

    waiting = Wire(standby.address)
    lab.run("switchover", primary.address)
    assert waiting.call("GET", "a") == b"1" and "--plain-reads" in Wire(primary.address).call("GET", "a")


def test_lastread_names_the_version_of_the_last_read(wire):
    assert wire.call("LASTREAD") is None
    first = wire.call("COMMIT", "PUT", "a", 1)
    assert pipeline(wire, "GET a", "SET a 2", "VERSION", "LASTREAD")[-1] == [first, 0]
    assert pipeline(wire, "SET a 3", "GET a", "SET a 4", "LASTREAD")[1::2] == [b"3", [first + 2, 0]]
    assert pipeline(wire, ["MGET", *["a"] * 1000], "LASTREAD")[-1] == [first + 3, 0]
    replies = transaction(wire, "LASTREAD", "INCR a", "GET a", "LASTREAD")
    assert replies == [[first + 3, 0], 5, b"5", [first + 4, 0]]


def test_a_mixed_transaction_is_one_commit_or_none(wire):
    before = wire.call("COMMIT", "PUT", "a", 1, "PUT", "c", 3)
    replies = transaction(wire, "READ a", "INCR b", "COMMIT DELRANGE c d", ["RANGE", "", "", "REV"])
    assert replies == [[before, 0, [b"1"]], 1, before + 1, [before + 1, 0, [b"b", b"1", b"a", b"1"], 0]]
    assert transaction(wire, "INCR a", "COMMIT IF a 1").startswith("CONFLICT")
    for other in "CHANGES 0 a b", f"AT {before} READ a", "COMMIT ID x SINCE 1 PUT a 9":
        assert transaction(wire, other, "INCR a").startswith("EXECABORT")
    assert pipeline(wire, "SETNX a 7", "GETDEL absent", "SET absent 1 XX") == [0, None, None]
    assert wire.call("READ", "a") == [before + 1, 0, [b"1"]]


def test_a_read_between_writes_reports_no_version(wire):
    before = wire.call("COMMIT", "PUT", "a", 0, "PUT", "b", 0)
    reads = "READ a b", "LASTREAD", "RANGE a b", "VERSION"
    replies = transaction(wire, *reads, "SET a 1", *reads, "INCR b", *reads)
    versions = [reply[0] for reply in replies if isinstance(reply, list)]
    assert versions == [before] * 4 + [None] * 4 + [before + 1] * 4
    assert replies[5] == [None, 0, [b"1", b"0"]]
    assert transaction(wire, "SET a 2", "GET a", "SET a 3")[1] == b"2" and wire.call("LASTREAD") == [None, 0]


def test_negative_integers_are_not_nil(wire):
    assert pipeline(wire, "DECR n", "TTL n", "TTL absent", "GET absent") == [-1, -1, -2, None]


@pytest.mark.parametrize("members", [1, 2])
def test_a_condition_on_a_version_sees_a_write_that_changed_nothing(lab, members):
    wire = Wire((lab.primary() if members == 1 else lab.pair().primary()).address)
    version = wire.call("COMMIT", "PUT", "kept", 1, "PUT", "same", 1)
    pipeline(wire, "SET same 1", "SET passing 1", "DEL passing", "SET ranged 1", "COMMIT DELRANGE r s")
    keys = "kept", "absent", "same", "passing", "ranged"
    replies = pipeline(wire, *(f"COMMIT IFUNWRITTEN {key} {version} PUT {key} 2" for key in keys))
    assert [str(reply).startswith("CONFLICT") for reply in replies] == [False, False, True, True, True]
    assert wire.call("MGET", *keys) == [b"2", b"2", b"1", None, None]
    assert wire.call("COMMIT", "IFUNWRITTEN", "kept", -1).startswith("ERR")


@pytest.mark.parametrize(
    "meanwhile, runs",
    [
        (["SET k 1", "DEL k"], False),
        (["COMMIT PUT k 1 DEL k"], False),
        (["MULTI", "INCR k", "GETDEL k", "EXEC"], False),
        (["SET k 1", "COMMIT DELRANGE j l"], False),
        (["SET j 1", "SET l 1", "DEL j l k", "COMMIT DELRANGE a b"], True),
    ],
)
def test_watch_sees_a_key_come_and_go_but_not_its_neighbours(primary, wire, meanwhile, runs):
    wire.call("WATCH", "k")
    pipeline(Wire(primary.address), *meanwhile)
    assert transaction(wire, "SET done 1") == (["OK"] if runs else None)


@pytest.mark.parametrize("members", [1, 2])
def test_each_count_of_a_contended_counter_goes_to_one_client(lab, members):
    node = lab.primary() if members == 1 else lab.pair().primary()

    def count(_):
        wire = Wire(node.address)
        return [reply for _ in range(10) for reply in pipeline(wire, *["INCR n"] * 50)]

    with ThreadPoolExecutor(8) as pool:
        assert sorted(sum(pool.map(count, range(8)), [])) == list(range(1, 4001))


def test_a_resent_addition_counts_once_after_a_takeover(lab):
    pair = lab.pair()
    request = ["COMMIT", "ID", "once", "SINCE", pair.primary().version(), "ADD", "n", -5]
    version = pair.primary().call(*request)
    lab.run("switchover", pair.primary().address)
    assert pair.primary().call(*request) == version and pair.primary().read("n") == b"-5"


def test_an_addition_over_http(lab):
    node = lab.primary(http=True)

    def add(key, amount):
        return fetch(
            node, "/v1/commit", body={"operations": [{"op": "add", "key": key, "amount": amount}]}
        ).status

    node.put({"text": "x"})
    assert [add("n", amount) for amount in (7, "-2", 1.5, 2**63, "x", 2**63 - 1)] == [
        200,
        200,
        400,
        400,
        400,
        409,
    ]
    assert add("text", 1) == 409 and node.contents() == {b"n": b"5", b"text": b"x"}


def test_a_scan_gives_each_lasting_key_whatever_happens_between_its_calls(primary):
    lasting = {b"%s/%04d" % (b"same" * 10, number) for number in range(0, 2000, 2)}
    primary.put(dict.fromkeys(lasting, "") | {"other": ""})
    draw, seen, cursor = random.Random(1), [], 0
    for calls in range(10_000):
        wire = Wire(primary.address)
        request = ["SCAN", cursor, "MATCH", "same*", "COUNT", 20]
        (text, keys), (_, again) = pipeline(wire, request, request)
        cursor = int(float(text))
        assert keys == again and cursor == int(text) and (len(keys) == 20 or not cursor)
        seen += keys
        if not cursor:
            break
        passing = [b"%s/%04d" % (b"same" * 10, draw.randrange(1, 2000, 2)) for _ in range(200)]
        pipeline(wire, *(["SET", key, ""] for key in passing[:100]), ["DEL", *passing[100:]])
        if calls == 5:
            assert seen == sorted(set(seen))
            primary.stop()
            primary.start()
    assert not cursor and lasting <= set(seen) and b"other" not in seen


def test_appends_to_a_large_value_stop_at_its_limit(wire):
    wire.call("SET", "log", b"x" * (16 * MIB - 3))
    replies = pipeline(wire, *["APPEND log y"] * 4, "GETRANGE log -5 -1")
    assert replies[:3] == [16 * MIB - 2, 16 * MIB - 1, 16 * MIB]
    assert replies[3].startswith("ERR string exceeds") and replies[4] == b"xxyyy"


def test_appends_count_their_whole_values_against_the_limit_of_a_commit(wire):
    keys = [f"log/{number}" for number in range(5)]
    for key in keys:
        assert wire.call("SET", key, b"x" * (15 * MIB)) == "OK"
    appends = [["APPEND", key, "y"] for key in keys]
    assert transaction(wire, *appends).startswith("ERR the commit is over the limit of 64 MiB")
    assert transaction(wire, *appends[:4]) == [15 * MIB + 1] * 4
    assert wire.call("STRLEN", keys[4]) == 15 * MIB


def test_appends_to_a_large_value_reach_standbys_and_followers_and_outlast_a_crash(lab):
    pair = lab.pair()
    primary, (standby,) = pair.primary(), pair.standbys()
    follower, wire = lab.follower(primary), Wire(primary.address)
    value = random.Random(1).randbytes(100_000)
    wire.call("SET", "log", value)
    replies = transaction(
        wire, "APPEND log ab", "GETRANGE log -3 -1", "APPEND log c", "STRLEN log", "GET log"
    )
    assert replies == [100_002, value[-1:] + b"ab", 100_003, 100_003, value + b"abc"]
    lines = [b"%d" % number * 20 for number in range(500)]
    pipeline(wire, *(["APPEND", "log", line] for line in lines))
    version = primary.version()
    for node in standby, follower:
        node.wait_version(version)
    standby.kill()
    standby.start()
    standby.wait_version(version)
    assert all(node.read("log") == value + b"abc" + b"".join(lines) for node in (primary, standby, follower))


def test_replies_that_the_writer_makes_stay_within_the_budget(lab):
    wire = Wire(lab.primary("--max-buffer-mb", 16).address)
    wire.call("SET", "large", b"x" * MIB)
    assert transaction(wire, "INCR n", *["GET large"] * 30).startswith("NOSPACE")
    assert transaction(wire, "INCR n", "GET large") == [1, b"x" * MIB]


def test_a_transaction_that_writes_cannot_scan_for_long(primary, wire):
    primary.put({number: "" for number in range(1000)})
    assert "100000 keys" in transaction(wire, "INCR n", *["KEYS *x"] * 101)
    assert transaction(wire, "GET n", *["KEYS *x"] * 101) == [None, *[[]] * 101]


@pytest.mark.parametrize("words", ["EXPIRE a 5", "SETEX a 5 v", "SET a v NX PX 5", "HSET h f v"])
def test_expiry_and_other_types_are_refused_in_words(wire, words):
    refusal = wire.call(*words.split())
    assert refusal.startswith("ERR") and "expir" in refusal and "GET" in refusal
    assert transaction(wire, "SET a 1", words).startswith("EXECABORT") and wire.call("KEYS", "*") == []


def test_reset_ends_a_watch_and_a_transaction(wire):
    replies = pipeline(
        wire, "CLIENT SETNAME x", "WATCH a", "SET a 1", "MULTI", "SET b 1", "RESET", "CLIENT GETNAME"
    )
    assert replies[-2:] == ["RESET", None]
    assert transaction(wire, "SET a 2", "GET b") == ["OK", None]


def test_the_work_of_a_transaction_in_the_writer_is_limited(wire):
    keys = [f"k{number}" for number in range(250_001)]
    assert "may watch 100000 keys" in wire.call("WATCH", *keys)
    assert transaction(wire, ["EXISTS", *keys]) == [0]
    replies = pipeline(wire, "MULTI", "SET a 1", ["EXISTS", *keys], "EXEC", "GET a")
    assert "250000 requests" in replies[2] and replies[3].startswith("EXECABORT") and replies[4] is None
    assert "steps to match" in transaction(wire, "SET a 1", *[["KEYS", "?" * 4000]] * 3000)
    assert wire.call("GET", "a") is None


def test_reset_logs_out(lab):
    (lab.directory / "password").write_text("pw")
    node = lab.primary("--password-file", lab.directory / "password", client_options={"password": "pw"})
    replies = pipeline(Wire(node.address), "AUTH pw", "RESET", "GET a", "AUTH pw", "GET a")
    assert replies[2].startswith("NOAUTH") and replies[3:] == ["OK", None]


def test_a_refused_scan_costs_a_pool_no_request(lab):
    node = lab.primary()
    follower = lab.follower(node)
    client = follower.client()
    for _ in range(500):
        with pytest.raises(redis.ResponseError, match="plain-reads"):
            client.scan()
        assert client.ping()
    for words in ("scan", 0), ("SCAN", 0, "MATCH", "*", "COUNT", 5):  # which phpredis never sends
        wire = Wire(follower.address)
        assert wire.call(*words).startswith("READONLY") and wire.call("PING") == "PONG"


@pytest.mark.parametrize(
    "form", ["GETDEL {0}", "GETSET {0} x", "SET {0} x GET", "MULTI,GET {0},DEL {0},EXEC"]
)
def test_a_pipeline_of_writes_that_give_large_values_is_refused_nothing(lab, form):
    node = lab.primary("--max-buffer-mb", 16)
    value = "v" * MIB
    for number in range(40):
        node.put({f"k{number}": value})
    requests = [request for number in range(40) for request in form.format(f"k{number}").split(",")]
    replies = pipeline(Wire(node.address), *requests)
    assert sum(reply in (value.encode(), [value.encode(), 1]) for reply in replies) == 40


def test_a_commit_of_too_many_operations_is_refused(lab):
    node = lab.primary()
    wire, keys = Wire(node.address), [f"k{number}" for number in range(250_000)]
    assert wire.call("SET", "k0", "1") == "OK"
    assert "250000 operations" in wire.call("DEL", *keys, *keys, "one more")
    conditions = [word for key in keys for word in ("IFABSENT", key)]
    assert "250000 operations" in wire.call("COMMIT", *conditions, "DEL", "one more")
    replies = pipeline(wire, "MULTI", ["DEL", *keys], "SET a 1", "EXEC")
    assert "250000 keys" in replies[2] and replies[3].startswith("EXECABORT")
    assert wire.call("DEL", *keys) == 1


def test_lastcommit_is_nil_after_a_write_that_made_no_commit(wire, primary):
    for requests in ["SETNX a 2"], ["MULTI", "SET a 2 NX", "EXEC"], ["GETDEL absent"]:
        assert pipeline(wire, "SET a 1", *requests, "LASTCOMMIT")[-1] is None
    assert wire.call("WATCH", "a") == "OK" and primary.put({"a": "3"})
    assert pipeline(wire, "MULTI", "SET a 4", "EXEC", "LASTCOMMIT")[-2:] == [None, None]
    assert pipeline(wire, "INCR n", "LASTCOMMIT")[-1][0] == (own := primary.version())
    primary.put({"other": "1"})
    assert pipeline(wire, "WATCH a", "MULTI", "GET a", "EXEC", "LASTCOMMIT")[-1][0] == own
