"""Wrong passwords are checked at a bounded rate for each address, and honest clients still get in."""

import http.client
import itertools
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.wire import Wire, encode, fetch

pytestmark = pytest.mark.sanitized

AT_ONCE, EACH_SECOND = 50, 10
RIGHT = {"Authorization": "Bearer right"}


@pytest.fixture
def node(lab):
    (lab.directory / "password").write_text("right\n")
    return lab.primary("--password-file", lab.directory / "password", "--stall-timeout", "2s", http=True)


def send_from(source, address, request):
    host, _, port = address.rpartition(":")
    client = socket.create_connection((host, int(port)), timeout=60, source_address=(source, 0))
    client.sendall(request)
    return client


def fill_the_line(node, guesses, source="127.0.0.1"):
    """Returns the guessers' connections, once all that needed no turn have been answered."""
    line = [send_from(source, node.address, encode("AUTH", f"guess-{n}")) for n in range(AT_ONCE + guesses)]
    time.sleep(0.5)
    return line


def unanswered(line):
    def waits(client):
        client.setblocking(False)
        try:
            client.recv(1, socket.MSG_PEEK)
        except BlockingIOError:
            return True
        return False

    return sum(map(waits, line))


def guess(node, way, password):
    if way == "http":
        return fetch(node, "/v1/status", headers={"Authorization": f"Bearer {password}"}).status == 401
    words = ["AUTH"] if way == "auth" else ["HELLO", 3, "AUTH", "default"]
    return "wrong password" in Wire(node.address).call(*words, password)


@pytest.mark.parametrize("ways", [["auth"], ["hello"], ["http"], ["auth", "hello", "http"] * 8])
def test_a_stream_of_guesses_is_checked_at_a_bounded_rate(node, ways):
    numbers, began = itertools.count(), time.monotonic()

    def stream(way):
        while time.monotonic() < began + 2:
            assert guess(node, way, f"guess-{next(numbers)}")

    with ThreadPoolExecutor(len(ways)) as pool:
        list(pool.map(stream, ways))
    assert next(numbers) <= AT_ONCE + 1 + EACH_SECOND * (time.monotonic() - began)


def test_the_right_password_takes_its_turn_and_is_not_timed_out(node):
    line = fill_the_line(node, 60)
    with ThreadPoolExecutor() as pool:
        commit = {"operations": [{"op": "put", "key": "b", "value": "2"}]}
        posted = pool.submit(fetch, node, "/v1/commit", body=commit, headers=RIGHT)
        got = pool.submit(fetch, node, "/v1/status", headers=RIGHT)
        wire = Wire(node.address).send(encode("AUTH", "right") + encode("SET", "a", "1"))
        assert [wire.reply(), wire.reply()] == ["OK", "OK"]
    assert unanswered(line) == 0
    assert (posted.result().status, got.result().status) == (200, 200)


def test_guesses_hold_up_no_other_address(node):
    line = fill_the_line(node, 300, source="127.0.0.2")
    assert Wire(node.address).call("AUTH", "right") == "OK"
    assert unanswered(line) > 0


def test_a_local_program_gains_nothing_from_more_addresses(node):
    line = [send_from(f"127.0.1.{n}", node.address, encode("AUTH", n)) for n in range(1, 255)]
    time.sleep(0.5)
    assert unanswered(line) > 0


def test_guesses_hold_up_no_connection_that_has_logged_in(node):
    kept = http.client.HTTPConnection(node.http_address, timeout=60)

    def status():
        kept.request("GET", "/v1/status", headers=RIGHT)
        response = kept.getresponse()
        return response.read() and response.status

    assert status() == 200
    line = fill_the_line(node, 300)
    assert status() == 200
    assert unanswered(line) > 0


def test_guesses_that_were_sent_and_left_are_not_all_checked(node):
    for client in fill_the_line(node, 600):
        client.close()
    assert Wire(node.address).call("AUTH", "right") == "OK"
    metrics = fetch(node, "/metrics", headers=RIGHT).body.decode().splitlines()
    assert int(next(line for line in metrics if 'reason="password"' in line).split()[-1]) < 600


def test_a_half_closed_login_is_not_starved_by_a_longer_line(node):
    line = fill_the_line(node, 300)
    body = b'{"operations": [{"op": "put", "key": "b", "value": "2"}]}'
    head = f"POST /v1/commit HTTP/1.1\r\nHost: {node.http_address}\r\nAuthorization: Bearer right\r\n"
    head += f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
    resp = send_from("127.0.0.1", node.address, encode("AUTH", "right") + encode("SET", "a", "1"))
    web = send_from("127.0.0.1", node.http_address, head.encode() + body)
    for client in resp, web:
        client.shutdown(socket.SHUT_WR)
    assert resp.makefile("rb").read() == b"+OK\r\n+OK\r\n"
    assert web.makefile("rb").read().startswith(b"HTTP/1.1 200 OK")
    assert unanswered(line) > 0


def test_an_outdated_password_waits_for_no_turn(node):
    line = fill_the_line(node, 0)
    assert guess(node, "auth", "outdated")
    line += [send_from("127.0.0.1", node.address, encode("AUTH", "outdated")) for _ in range(300)]
    line += [send_from("127.0.0.1", node.address, encode("AUTH", f"more-{n}")) for n in range(300)]
    assert guess(node, "auth", "outdated")
    assert unanswered(line) > 0
