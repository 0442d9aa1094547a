"""Forwarded requests through kills, cuts, a takeover, a full link and an older release."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PREVIOUS_RELEASE, wait_until
from harness.forwarded_counters import HttpCounter, ProgramCounter, RedisPyCounter
from harness.forwarding import behind_wiring, in_step, issue
from harness.wire import Wire, encode, fetch


@pytest.fixture
def wiring(lab):
    return lab.wiring(0)


@pytest.fixture
def ship(lab, primary, wiring):
    token = issue(lab, primary, "ship", "--write-all")
    return in_step(behind_wiring(wiring, primary, lab, primary, name="ship", token_file=token, http=True))


def test_a_cut_gives_timeout_and_then_offline_and_a_pool_goes_on_locally(primary, wiring, ship):
    wire = Wire(ship.address)
    assert wire.call("SET", "k", "first") == "OK"
    ship.wait_version(primary.version())
    wiring.cut(primary, "ship", one_way=True)
    assert wire.call("SET", "k", "unanswered").startswith("TIMEOUT")
    assert primary.read("k") == b"unanswered"
    assert wire.call("SET", "k", "unsent").startswith("OFFLINE")
    assert wire.call("LATEST", "READ", "k").startswith("OFFLINE")
    response = fetch(ship, "/v1/commit", body={"operations": [{"op": "del", "key": "k"}]})
    assert (response.status, response.json["error"]) == (503, "OFFLINE")
    assert wire.call("READ", "k").startswith("OFFLINE") and wire.rest() == b""
    assert ship.read("k") == b"first"
    wiring.heal()
    wait_until(lambda: Wire(ship.address).call("SET", "other", 1) == "OK")
    assert primary.read("k") == b"unanswered"


def test_a_watch_that_was_lost_with_its_link_fails_the_transaction(primary, wiring, ship):
    wire = Wire(ship.address)
    assert wire.call("WATCH", "k") == "OK"
    wiring.reset()
    primary.put({"k": "theirs"})
    wait_until(lambda: wire.call("GET", "k") == b"theirs")
    wire.send(encode("MULTI") + encode("SET", "k", "mine") + encode("EXEC"))
    assert [wire.reply() for _ in range(3)] == ["OK", "QUEUED", None]
    assert primary.read("k") == b"theirs"


def test_a_last_long_response_arrives_whole_over_a_thin_link(primary, wiring, ship):
    value = random.randbytes(100_000)
    ship.wait_version(primary.put({"k": value}))
    wiring.rates["ship"] = 16_000
    assert fetch(ship, "/v1/keys/k?latest", headers={"Connection": "close"}).body == value


def test_stock_clients_count_exactly_through_kills_cuts_and_takeovers(lab, group, wiring):
    token = issue(lab, group.primary(), "ship", "--write", "n/")
    relay = in_step(lab.follower(group, relay=True))
    more = {"token_file": token, "http": True}
    ship = in_step(behind_wiring(wiring, relay, lab, group, "--pace", "5s", name="ship", **more))
    depot = in_step(lab.follower(group, **more))
    counters = []
    for node in ship, depot:
        key = f"n/{node.name}/"
        counters += [RedisPyCounter(key + "redis-py", node), HttpCounter(key + "http", node)]
        counters += [
            ProgramCounter(key + library, node, library) for library in ("node-redis", "ioredis", "phpredis")
        ]
    ending = threading.Event()

    def restart(node):
        node.kill()
        time.sleep(1)
        node.start()

    def cut():
        wiring.cut("ship")
        time.sleep(3)
        wiring.heal()

    def take_over():
        old = group.primary()
        old.kill()
        group.primary()
        old.start()
        group.wait_whole()

    def switch_over():
        lab.run("switchover", group.primary().address)

    with ThreadPoolExecutor(len(counters)) as pool:
        runs = [pool.submit(counter.run, depot.version(), ending) for counter in counters]
        try:
            restarts = [lambda: restart(relay), lambda: restart(ship)]
            for fault in wiring.reset, *restarts, cut, take_over, switch_over, None:
                for counter, run in zip(counters, runs):
                    goal = counter.commits + 20
                    wait_until(lambda: counter.commits > goal or (run.done() and run.result()), "commits")
                if fault:
                    fault()
        finally:
            ending.set()
    for counter, run in zip(counters, runs):
        run.result()
        commits, increments = map(int, group.primary().call("MGET", counter.name, f"{counter.name}/plain"))
        assert commits == counter.commits
        assert counter.increments <= increments <= counter.increments + counter.in_doubt


def test_requests_go_ahead_of_a_transfer_that_fills_the_link(lab, primary):
    """The link's proxy takes all that it is sent, which here is four minutes of data."""
    wiring = lab.wiring(0.6)
    wiring.rates["ship"] = 16_000
    primary.put({f"bulk/{number}": random.randbytes(1000) for number in range(4000)})
    token = issue(lab, primary, "ship", "--write", "out/")
    ship = behind_wiring(wiring, primary, lab, primary, name="ship", token_file=token)
    wait_until(lambda: int(ship.info()["fleet_bytes_received"]) > 100_000, "the transfer")
    wire, took = Wire(ship.address), []
    for number in range(3):
        for request in ["COMMIT", "PUT", "out/1", number], ["LATEST", "READ", "out/1"]:
            began = time.monotonic()
            reply = wire.call(*request)
            took.append(time.monotonic() - began)
        assert reply[2] == [b"%d" % number]
    assert max(took) < 6 and ship.info()["state"] == "loading"


@pytest.mark.skipif(not PREVIOUS_RELEASE.exists(), reason="needs the previous release")
def test_a_path_with_an_older_node_says_so(lab, primary):
    token = issue(lab, primary, "ship", "--write-all")
    old = lab.follower(primary, relay=True, start=False)
    old.binary = PREVIOUS_RELEASE
    in_step(old.start())
    relay = lab.follower(primary, "--source", old.fleet_address, relay=True, token_file=token)
    ship = lab.follower(primary, "--source", in_step(relay).fleet_address, token_file=token)
    for node in relay, in_step(ship):
        refusal = Wire(node.address).call("SET", "k", 1)
        assert refusal.startswith("OFFLINE") and f"{old.fleet_address}, runs release 0.5.0" in refusal
