"""Stock clients through their own high-level calls, as a named user."""

import csv
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness import ROOT, run_program

HERE = ROOT / "tests" / "clients"
LOGIN = {"username": "app", "password": "s3cret"}


@pytest.fixture
def node(lab):
    (lab.directory / "users").write_text("user app on >s3cret ~app:* ~key:* ~counter:* +@read +@write\n")
    return lab.primary("--users-file", lab.directory / "users", client_options=LOGIN)


def test_redis_py(node):
    client = redis.Redis("127.0.0.1", node.port, decode_responses=True, **LOGIN)
    assert client.set("app:a", "one", nx=True) and not client.set("app:a", "two", nx=True)
    assert client.set("app:a", "two", xx=True, get=True) == "one" and client.append("app:a", "!") == 4
    assert (client.get("app:a"), client.strlen("app:a"), client.getrange("app:a", 1, -2)) == ("two!", 4, "wo")
    assert (client.type("app:a"), client.ttl("app:a"), client.ttl("app:none")) == ("string", -1, -2)
    assert client.msetnx({"app:b": 1, "app:c": 2}) and not client.setnx("app:b", 5)
    assert (client.incr("app:b"), client.decr("app:b", 7), client.getdel("app:c")) == (2, -5, "2")
    assert client.mget("app:b", "app:c") == ["-5", None] and "app:b" in client
    assert client.pipeline().get("app:b").incr("app:b").unlink("app:a").execute() == ["-5", -4, 1]
    client.mset({f"app:k{number}": "" for number in range(100)})
    assert len(client.keys("app:k*")) == len(list(client.scan_iter("app:k*"))) == 100
    with pytest.raises(redis.exceptions.NoPermissionError):
        client.get("other")

    def add_one(pipe):
        number = int(pipe.get("app:n") or 0)
        pipe.multi()
        pipe.set("app:n", number + 1)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: client.transaction(add_one, "app:n"), range(100)))
    assert client["app:n"] == "100"


@pytest.mark.parametrize("library", ["node-redis", "ioredis"])
def test_node_clients(node, library):
    run_program("node", HERE / "everyday_calls.mjs", library, f"redis://app:s3cret@{node.address}")
    assert node.read("app:done") == b"1"


def test_phpredis(node):
    run_program("php", HERE / "everyday_calls.php", node.port)
    assert node.read("app:done") == b"1"


def test_redis_benchmark_and_a_scan_with_redis_cli(node):
    login = "-p", node.port, "--user", "app", "-a", "s3cret"
    said = run_program("redis-benchmark", *login, *"-t set,get,incr,mset -n 500 -c 5 -r 300 --csv".split())
    rows = csv.DictReader(line for line in said.splitlines() if "Could not fetch server CONFIG" not in line)
    assert [row["test"].split()[0] for row in rows] == ["SET", "GET", "INCR", "MSET"]
    login += ("--no-auth-warning",)
    counters = run_program("redis-cli", *login, "--scan", "--pattern", "counter:*").split()
    assert sum(map(int, node.call("MGET", *counters))) == 500
    assert run_program("redis-cli", *login, "--scan").encode().split() == node.call("KEYS", "*")
