"""The HTTP API."""

import base64
import json
import random

import pytest

from harness import free_address
from harness.wire import Wire, fetch

pytestmark = pytest.mark.sanitized
JSON = {"Content-Type": "application/json"}


@pytest.fixture
def node(lab):
    return lab.primary(http=True)


def commit(node, *operations, **fields):
    return fetch(node, "/v1/commit", body={"operations": operations, **fields})


def put(key, value):
    return {"op": "put", "key": key, "value": value}


def test_a_key_comes_with_its_version_even_if_absent(node):
    version = node.put({b"a/b c+\xff?": b"<script>\0\xfe"})
    found, absent = fetch(node, "/v1/keys/a/b%20c+%FF%3F"), fetch(node, "/v1/keys/absent")
    assert (found.status, found.body, absent.status) == (200, b"<script>\0\xfe", 404)
    assert found.headers["Content-Type"] == "application/octet-stream"
    assert found.headers["X-Content-Type-Options"] == "nosniff"
    for response in (found, absent):
        assert (response.headers["Tidemark-Version"], response.headers["Tidemark-Restore-Id"]) == (
            str(version),
            "0",
        )


def test_ranges_are_binary_safe(node):
    version = node.put({"a": 'é"\n', "b": b"\xff", b"c\xff": "3"})
    assert fetch(node, "/v1/range?end=c").json == {
        "version": version,
        "restore_id": 0,
        "records": [{"key": "a", "value": 'é"\n'}, {"key": "b", "value_base64": "/w=="}],
        "more": False,
    }
    top = fetch(node, "/v1/range?start=a&rev&limit=1").json
    assert (top["records"], top["more"]) == ([{"key_base64": "Y/8=", "value": "3"}], True)


def test_commits(node):
    large = bytes(range(256)) * 4000
    binary = {"op": "put", "key_base64": "/wA=", "value_base64": base64.b64encode(large).decode()}
    operations = {"op": "ifabsent", "key": "a"}, put("a", "1"), put("b", ""), put("c", "3"), binary
    first = commit(node, *operations, id="x", since=1)
    assert commit(node, *operations, id="x", since=1).json == first.json == {"version": node.version()}
    refused = commit(node, put("d", "4"), {"op": "if", "key": "a", "value": "2"})
    assert (refused.status, refused.json["error"]) == (409, "CONFLICT")
    commit(node, {"op": "del", "key": "a"}, {"op": "delrange", "start": "c", "end": "d"})
    assert node.contents() == {b"b": b"", b"\xff\0": large}


@pytest.mark.parametrize("ensure_ascii", [True, False])
def test_json_strings_are_stored_as_their_utf8(node, ensure_ascii):
    draw = random.Random(1)
    letters = 'a"\\/\0\n\x7f\x80é\u07ff\u0800\ud7ff\ue000\uffff\U00010000🙂\U0010ffff'
    values = {f"🙂{size}": "".join(draw.choices(letters, k=size)) for size in [*range(40), 5000, 100_000]}
    body = json.dumps({"operations": [put(*pair) for pair in values.items()]}, ensure_ascii=ensure_ascii)
    assert fetch(node, "/v1/commit", "POST", f" {body}\r\n".encode(), JSON).status == 200
    assert fetch(node, "/v1/commit", "POST", body.encode("utf-8-sig"), JSON).status == 200
    assert node.contents() == {key.encode(): value.encode() for key, value in values.items()}


def test_bad_requests_change_nothing(node):
    good = put("a", "1")
    bad_operations = [
        {"op": "incr", "key": "a"},
        {"op": "put", "key": "a"},
        {"op": "delrange", "start": "a"},
        {"op": "del", "key": "a", "value": "1"},
        {"op": "put", "key": "a", "value_base64": "a=b="},
        put("a", 1),
        put("", "1"),
        [good],
    ]
    bodies = [json.dumps({"operations": [good, bad]}) for bad in bad_operations]
    bodies += ["", "{}", "[" * 100_000, json.dumps({"operations": [good]}) + "x", b'{"id":"\xff"}']
    bodies += [json.dumps({"operations": [good]})[:-1]]
    halves_and_overlongs = [b"\\ud83d", b"\\ude42", b"\\ud83d\\u0041", b"\xed\xa0\xbd", b"\xc0\xaf", b"\n"]
    template = b'{"operations":[{"op":"put","key":"a","value":"%s"}]}'
    bodies += [template % (b"x" * pad + text) for text in halves_and_overlongs for pad in (0, 100)]
    for body in bodies:
        response = fetch(node, "/v1/commit", "POST", body, JSON)
        assert (response.status, response.json["error"]) == (400, "ERR"), body[:100]
    for path in ["/v1/keys/", "/v1/keys/%f", "/v1/range?limit=x", "/v1/range?begin=a", "/v1/range?rev=maybe"]:
        assert fetch(node, path).status == 400, path
    assert fetch(node, "/v2/keys/a").status == 404
    assert fetch(node, "/v1/keys/a", "PUT", "1").status == fetch(node, "/v1/commit").status == 405
    assert fetch(node, "/", headers={"Cookie": "x" * 40_000}).status == 431
    assert fetch(node, "/v1/commit", "POST", headers={**JSON, "Content-Length": str(1 << 30)}).status == 413
    assert Wire(node.http_address).send(b"*1\r\n$4\r\nPING\r\n").rest().startswith(b"HTTP/1.1 400")
    assert node.contents() == {}


@pytest.mark.parametrize("piece", [1, 10_000])
def test_pipelined_chunked_and_head_requests(node, piece):
    body = json.dumps({"operations": [put("a", "written")]}).encode()
    stream = (
        b"POST /v1/commit HTTP/1.1\r\nContent-Type: application/json; charset=utf-8\r\n"
        b"Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
        b"DELETE /v1/keys/a HTTP/1.1\r\n\r\nHEAD /v1/keys/a HTTP/1.1\r\n\r\nGET /v1/keys/a HTTP/1.0\r\n\r\n"
    ) % (len(body), body)
    wire = Wire(node.http_address)
    for at in range(0, len(stream), piece):
        wire.send(stream[at:][:piece])
        node.version()  # lets each piece arrive alone
    responses = wire.rest().split(b"HTTP/1.1 ")[1:]
    assert [response[:3] for response in responses] == [b"100", b"200", b"405", b"200", b"200"]
    assert responses[3].endswith(b"\r\n\r\n") and responses[4].endswith(b"written")


@pytest.mark.parametrize("coding", [b"gzip", b"chunked, gzip", b"gzip, chunked"])
def test_a_body_in_an_unknown_coding_is_not_taken_for_a_request(node, coding):
    head = b"POST /v1/pin HTTP/1.1\r\nTransfer-Encoding: %s\r\n\r\n" % coding
    responses = Wire(node.http_address).send(head + b"GET /healthz HTTP/1.0\r\n\r\n").rest()
    assert responses.startswith(b"HTTP/1.1 400") and responses.count(b"HTTP/1.1 ") == 1
    assert b"Transfer-Encoding" in responses


def test_other_origins_can_neither_read_nor_commit(node):
    node.put({"a": "1"})
    body = {"operations": [put("a", "2")]}
    for headers in [
        {"Origin": "http://elsewhere.test"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "same-site"},
        {"Host": "rebound.test", "Origin": "http://rebound.test"},
        {"Host": "127.0.0.1.rebound.test:80"},
    ]:
        assert fetch(node, "/v1/keys/a", headers=headers).status == 403, headers
        assert fetch(node, "/v1/commit", body=body, headers=headers).status == 403, headers
    assert fetch(node, "/v1/commit", "POST", json.dumps(body), {"Content-Type": "text/plain"}).status == 415
    Wire(node.address).send(b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET a 2\r\n").rest()
    assert fetch(node, "/v1/keys/a", headers={"Origin": f"http://{node.http_address}"}).body == b"1"


@pytest.mark.parametrize("path", ["/", "/index.html"])
def test_the_fleet_page_forbids_framing(node, path):
    page = fetch(node, path)
    assert page.status == 200 and page.headers.get_content_type() == "text/html"
    assert "frame-ancestors 'none'" in map(str.strip, page.headers["Content-Security-Policy"].split(";"))


def test_pinned_and_awaited_reads_on_a_follower(lab, node):
    follower = lab.follower(node, http=True)
    old = node.put({"a": "old"})
    assert fetch(follower, f"/v1/keys/a?min_version={old}&timeout_ms=60000").body == b"old"
    assert fetch(follower, "/v1/pin", "POST").json["version"] == old
    new = node.put({"a": "new"})
    assert fetch(follower, f"/v1/range?min_version={new}&timeout_ms=60000").json["version"] == new
    assert fetch(follower, f"/v1/keys/a?at={old}").body == b"old"
    assert fetch(follower, f"/v1/keys/a?at={new + 1}").status == 410
    assert fetch(follower, f"/v1/keys/a?min_version={new + 1}&timeout_ms=10").status == 504
    assert commit(follower, put("a", "x")).json["error"] == "READONLY"


def test_a_follower_is_ready_whenever_it_answers_reads(lab, node):
    loading = lab.follower(node, source=free_address(), http=True)
    assert [fetch(loading, path).status for path in ["/healthz", "/readyz", "/v1/keys/a"]] == [200, 503, 503]
    ship = lab.follower(node, http=True)
    ship.wait_state("in_step")
    node.stop()
    ship.wait_state("offline")
    assert fetch(ship, "/readyz").status == 200
