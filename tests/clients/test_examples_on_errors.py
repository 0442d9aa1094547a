"""The examples against a stand-in for the node, which gives the errors that are hard to cause."""

import importlib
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
    return redis.Redis.from_url.return_value


@pytest.mark.parametrize("code", ["FENCED", "CORRUPT", "NOSPACE", "EXPIRED", "TIMEOUT"])
def test_following_goes_on_from_its_version_after_an_error_that_passes(node, code):
    put = [b"PUT", b"a", b"1"]
    node.execute_command.side_effect = [redis.ResponseError(f"{code} why"), [8, 0, [put], None]]
    assert next(importlib.import_module("follow_changes").follow("node", 7, "a", "b")) == (8, [put])
    assert [call.args[1] for call in node.execute_command.call_args_list] == [7, 7]


@pytest.mark.parametrize("code", ["UNKNOWN", "ERR", "NOSPACE"])
def test_a_booking_that_fails_does_not_pass_for_a_taken_slot(node, code):
    free = [7, 0, [None]]
    node.execute_command.side_effect = [free, redis.ResponseError(f"{code} why"), free]
    with pytest.raises(SystemExit) as end:
        importlib.import_module("book_shipment").main("node", "1", "A")
    assert end.value.code == 2
