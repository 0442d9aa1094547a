"""Stock clients in their Sentinel mode, and the booking example, across takeovers."""

import select
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
import redis

from harness import ROOT, Lab, run_program, wait_until

PASSWORD = "s3cret"


@contextmanager
def redis_py(group):
    options = {
        "password": PASSWORD,
        "socket_timeout": 2,
        "retry": redis.retry.Retry(redis.backoff.NoBackoff(), 0),
    }
    members = [("127.0.0.1", member.port) for member in group.members]
    sentinel = redis.Sentinel(members, sentinel_kwargs=options, **options)
    primary = sentinel.master_for(group.NAME)
    assert sentinel.slave_for(group.NAME).info()["role"] == "standby"

    def commit(key):
        try:
            return primary.execute_command(
                "COMMIT", "ID", key, "SINCE", 1, "IFABSENT", key, "PUT", key, "redis-py"
            )
        except (redis.ConnectionError, redis.TimeoutError):
            return None

    yield lambda key: wait_until(lambda: commit(key), "a commit")


@contextmanager
def node_client(group, library):
    words = [
        "node",
        ROOT / "tests/clients/sentinel_clients.mjs",
        library,
        group.NAME,
        group.addresses,
        PASSWORD,
    ]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:

        def commit(key):
            print(key, file=client.stdin, flush=True)
            assert select.select([client.stdout], [], [], 60)[0], f"{library} hangs"
            return int(client.stdout.readline())

        try:
            yield commit
        finally:
            client.kill()


@pytest.mark.parametrize("library", ["redis-py", "ioredis", "node-redis"])
@pytest.mark.parametrize("found", [Lab.group, Lab.pair])
def test_a_client_follows_the_primary(lab, library, found):
    (lab.directory / "password").write_text(PASSWORD)
    group = found(lab, "--password-file", lab.directory / "password", client_options={"password": PASSWORD})
    with redis_py(group) if library == "redis-py" else node_client(group, library) as commit:
        versions = [commit("first")]
        for fault in "freeze", "switchover", "kill", "freeze":
            old = group.primary()
            if fault == "switchover":
                lab.run("switchover", old.address, "--password-file", "password")
            elif fault == "kill":
                old.kill()
            else:
                old.process.send_signal(signal.SIGSTOP)
                wait_until(old.is_frozen)
            if found is Lab.pair and fault != "switchover":
                (survivor,) = set(group.members) - {old}
                survivor.call("GROUP", "TAKEOVER")
            versions.append(commit(f"key{len(versions)}"))
            old.process.send_signal(signal.SIGCONT) if old.process else old.start()
            group.wait_whole()
    assert versions == sorted(set(versions)) and len(group.primary().contents()) == 5


def test_the_booking_example_books_each_slot_once_across_takeovers(group):
    book = [sys.executable, ROOT / "examples/clients/book_shipment.py", f"{group.NAME}@{group.addresses}"]
    stop, outcomes = threading.Event(), {"A": [], "B": []}

    def compete(customer):
        while not stop.is_set():
            slot = len(outcomes[customer])
            done = subprocess.run([*book, str(slot), f"{customer}{slot}"], capture_output=True, text=True)
            assert done.returncode == 0 or "is taken" in done.stderr, done.stderr
            outcomes[customer].append(done.returncode == 0)

    def go_on():
        goal = len(outcomes["A"]) + 3
        wait_until(lambda: len(outcomes["A"]) >= goal or any(r.done() for r in rivals), "bookings")

    with ThreadPoolExecutor() as pool:
        rivals = [pool.submit(compete, customer) for customer in outcomes]
        try:
            for _ in range(3):
                go_on()
                old = group.primary()
                old.kill()
                go_on()
                old.start()
                group.wait_whole()
        finally:
            stop.set()
    assert [rival.result() for rival in rivals] == [None, None]
    won = {f"{name}{slot}": slot for name, wins in outcomes.items() for slot, win in enumerate(wins) if win}
    assert sorted(won.values()) == list(range(max(map(len, outcomes.values()))))
    stored = group.primary().contents()
    assert {key.decode() for key in stored if key.startswith(b"booking/")} == {
        f"booking/{name}" for name in won
    }
    assert all(stored[b"slot/%d" % slot] == name.encode() for name, slot in won.items())


def test_a_booking_whose_reply_dies_with_the_primary_is_not_made_again(group):
    old, standbys = group.primary(), group.standbys()
    request = ["COMMIT", "ID", "lost", "SINCE", old.version(), "IFABSENT", "slot/1", "PUT", "slot/1", "A"]
    unread = redis.Connection("127.0.0.1", old.port)
    unread.send_command(*request)
    wait_until(lambda: standbys[0].read("slot/1"))
    version = old.version()
    old.kill()
    assert group.primary().call(*request) == version
    book = ROOT / "examples/clients/book_shipment.py"
    assert "taken" in run_program(sys.executable, book, f"{group.NAME}@{group.addresses}", "1", "B", expect=1)
