"""The examples against a stand-in for the node, which gives the errors that are hard to cause."""

import importlib
from contextlib import nullcontext
from unittest.mock import Mock

import pytest
import redis

from harness import ROOT


@pytest.fixture
def node(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "examples/clients")
    monkeypatch.setattr("sys.dont_write_bytecode", True)
    monkeypatch.setattr("time.sleep", lambda seconds: None)
    monkeypatch.setattr(redis.Redis, "from_url", Mock())
    node = redis.Redis.from_url.return_value
    node.client.return_value = nullcontext(node)
    return node


def first_step(node, identities, replies):
    """From version 7, restore id 5 and database x. Also gives each request, up to its range."""
    node.info.side_effect = [{"restore_id": restore, "database_id": base} for restore, base in identities]
    last_read = [0, b"new"]
    node.connection.read_response.side_effect = [
        each for reply in replies for each in ([reply, last_read] if isinstance(reply, list) else [reply])
    ]
    example = importlib.import_module("follow_changes")
    step = next(example.follow("node", example.Position(7, 5, "x", "old"), "a", "b"))
    return step, [call.args[0][0][:-6] for call in node.connection.pack_commands.call_args_list]


ONWARD, ANEW = ("ATLEAST", 7, "old", "CHANGES", 7), ("CHANGES", 0)


@pytest.mark.parametrize("code", ["FENCED", "CORRUPT", "NOSPACE", "EXPIRED", "TIMEOUT"])
def test_following_goes_on_from_its_version_after_an_error_that_passes(node, code):
    put = [b"PUT", b"a", b"1"]
    replies = [redis.ResponseError(f"{code} why"), [8, 5, [put], None]]
    assert first_step(node, [(5, "x")] * 2, replies) == (((8, 5, "x", "new"), [put]), [ONWARD] * 2)


@pytest.mark.parametrize(
    "identity, first_reply",
    [
        ((6, "x"), [9, 6, [[b"PUT", b"a", b"other"]], None]),
        ((6, "x"), redis.ResponseError("TIMEOUT behind")),
        ((5, "y"), redis.ConnectionError()),
        ((5, "x"), redis.ResponseError("ABANDONED another epoch")),
    ],
)
def test_following_starts_again_on_another_history(node, identity, first_reply):
    whole = [[b"DELRANGE", b"a", b"b"]]
    replies = [first_reply, [3, identity[0], whole, None]]
    assert first_step(node, [(5, "x"), identity], replies) == (((3, *identity, "new"), whole), [ONWARD, ANEW])


@pytest.mark.parametrize("code", ["UNKNOWN", "ERR", "NOSPACE"])
def test_a_booking_that_fails_does_not_pass_for_a_taken_slot(node, code):
    free = [7, 0, [None]]
    node.execute_command.side_effect = [free, redis.ResponseError(f"{code} why"), free]
    with pytest.raises(SystemExit) as end:
        importlib.import_module("book_shipment").main("node", "1", "A")
    assert end.value.code == 2
