"""Real clients with their default settings, and the examples."""

import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import contextmanager

import pytest
import redis

from harness import ROOT, run_program, wait_until
from harness.wire import encode

EXAMPLES = ROOT / "examples" / "clients"


@pytest.fixture(params=[None, "s3cret"], ids=["open", "password"])
def password(request):
    return request.param


@pytest.fixture
def node(lab, password):
    if not password:
        return lab.primary()
    (lab.directory / "password").write_text(password)
    return lab.primary("--password-file", lab.directory / "password", client_options={"password": password})


def test_redis_cli(node, password):
    environment = {**os.environ, "REDISCLI_AUTH": password} if password else None

    def cli(*words, **options):
        return run_program("redis-cli", "-p", node.port, *words, env=environment, **options)

    version = int(cli("COMMIT", "PUT", "a", "one two"))
    assert cli("READ", "a") == f"{version}\n0\none two\n"
    assert cli("-3", "--json", "READ", "absent", "a") == f'[{version},0,[null,"one two"]]\n'
    assert "role:primary" in cli("INFO")
    assert cli(input=b"MULTI\nSET b 2\nEXEC\n").split() == ["OK", "QUEUED", "OK"]

    load = b"".join(encode("SET", f"key{number}", number) for number in range(20_000)) + b"SET inline 1\n"
    assert "errors: 0, replies: 20001" in cli("--pipe", input=load)
    assert len(node.contents()) == 20_003


def test_redis_py(node, password):
    client = redis.Redis(port=node.port, host="127.0.0.1", password=password, client_name="test")
    assert client.ping() and client.set("a", b"\xff") and client.mset({"b": 2, "c": 3})
    assert client.delete("c", "absent") == 1
    version = client.info()["version"]
    assert client.execute_command("READ", "a", "c") == [version, 0, [b"\xff", None]]

    writes = client.pipeline().set("d", 4).delete("a").execute_command("COMMIT", "IF", "d", 4)
    assert writes.execute() == [True, 1, version + 1]
    with pytest.raises(redis.ResponseError, match="CONFLICT"):
        client.pipeline().set("e", 5).execute_command("COMMIT", "IFABSENT", "d").execute()
    reads = client.pipeline().execute_command("READ", "e").execute_command("RANGE", "c", "")
    assert reads.execute() == [[version + 1, 0, [None]], [version + 1, 0, [b"d", b"4"], 0]]

    plain = client.pipeline(transaction=False)
    for number in range(100):
        plain.set("n", number).execute_command("READ", "n")
    assert [int(read[2][0]) for read in plain.execute()[1::2]] == list(range(100))


@pytest.mark.parametrize("library", ["node-redis", "ioredis"])
def test_node_clients(node, password, library):
    url = f"redis://:{password}@{node.address}" if password else f"redis://{node.address}"
    run_program("node", ROOT / "tests" / "clients" / "node_clients.mjs", library, url)
    assert node.read("done") == library.encode()


def test_the_booking_example(primary):
    book = [sys.executable, EXAMPLES / "book_shipment.py", primary.address, "MV-Tern/bay-12"]
    assert run_program(*book, "TW-1") == run_program(*book, "TW-1") == f"{primary.version()}\n"
    assert "taken" in run_program(*book, "TW-2", expect=1)
    assert set(primary.contents()) == {b"slot/MV-Tern/bay-12", b"booking/TW-1"}
    for holder, other in ("TW-2", "TW-1"), ("TW-1", "TW-2"):
        primary.call("COMMIT", "DELRANGE", "", "")
        assert run_program(*book, holder) == f"{primary.version()}\n"
        assert "taken" in run_program(*book, other, expect=1)
        assert primary.read("slot/MV-Tern/bay-12") == holder.encode()


@contextmanager
def running_example(name, *words, **options):
    process = subprocess.Popen([sys.executable, "-B", EXAMPLES / name, *words], **options)
    try:
        yield
    finally:
        process.kill()
        process.wait()


def test_the_screen_example(lab, primary):
    depot, screen = lab.follower(primary), lab.directory / "screen"
    with open(screen, "w") as out, running_example("depot_screen.py", depot.address, "slot/", stdout=out):
        for words, shown in [
            (
                ["PUT", "slot/1", "TW-1", "PUT", "slot/2", "TW\x1b2", "PUT", "t", "x"],
                "2 slot/1 TW-1 slot/2 TW?2",
            ),
            (["DEL", "slot/2"], "1 slot/1 TW-1"),
        ]:
            wanted = f"version {primary.call('COMMIT', *words)}: {shown}"
            wait_until(lambda: " ".join(screen.read_text().split()).endswith(wanted), wanted)


def test_the_index_example_goes_on_after_a_kill_and_a_restore(lab, primary):
    file = lab.directory / "index.sqlite"

    def expect_booked(numbers):
        def indexed():
            try:
                rows = sqlite3.connect(file).execute("SELECT key FROM bookings WHERE status = 'booked'")
                return {key for (key,) in rows} == {b"booking/%d" % number for number in numbers}
            except sqlite3.OperationalError:
                return False

        wait_until(indexed, "the index")

    primary.put({f"booking/{number}": '{"status": "booked"}' for number in range(2500)})
    lab.run("backup", primary.address, "backup")
    with running_example("local_index.py", primary.address, file):
        expect_booked(range(2500))
    primary.call("COMMIT", "DEL", "booking/0", "PUT", "booking/1", '{"status": "loaded"}')
    with running_example("local_index.py", primary.address, file):
        expect_booked(range(2, 2500))
        primary.put({"booking/2500": '{"status": "booked"}'})
        expect_booked(range(2, 2501))
        primary.stop()
        lab.run_on(primary, "restore", "--from", "backup", "--force")
        primary.start()
        expect_booked(range(2500))


def test_the_depot_example(lab, primary):
    depot = lab.follower(primary, "--pace", "500ms")
    for place in ["Leith", "Tromsø"]:
        said = run_program(
            "node", EXAMPLES / "depot_lookup.mjs", primary.address, depot.address, "TWFU1", place
        )
        assert said.startswith(f"TWFU1 was last seen at {place} ")


def test_the_depot_example_reads_nothing_from_another_database(lab, primary):
    other = lab.primary(name="other")
    for _ in range(5):
        other.put({"container/TWFU1/last-scan": "elsewhere"})
    words = [EXAMPLES / "depot_lookup.mjs", primary.address, other.address, "TWFU1", "Leith"]
    assert "elsewhere" not in run_program("node", *words, expect=1)


def test_the_screen_example_shows_a_new_database_that_is_behind_the_old(lab, primary):
    screen = lab.directory / "screen"
    for number in range(5):
        primary.put({f"slot/{number}": "old"})
    with open(screen, "w") as out, running_example("depot_screen.py", primary.address, "slot/", stdout=out):
        wait_until(lambda: "slot/4" in screen.read_text())
        primary.stop()
        shutil.rmtree(primary.directory)
        lab.run_on(primary, "init")
        primary.start()
        primary.put({"slot/9": "new"})
        wait_until(lambda: " ".join(screen.read_text().split()).endswith(": 1 slot/9 new"))
