"""After a broken connection ioredis does the same harm on any server, and none with the advised settings."""

import json

import pytest
import redis

from harness import ROOT, run_program
from harness.redis_server import redis_server


@pytest.fixture(params=["tidemark", "other"])
def address(request, lab):
    if request.param == "tidemark":
        yield lab.primary().address
    else:
        with redis_server(lab.directory) as other:
            yield other


@pytest.mark.parametrize(
    "scenario, options, stored",
    [
        ("resend", {}, [b"2", None]),
        ("resend", {"autoResendUnfulfilledCommands": False}, [b"1", None]),
        ("watch", {}, [b"second", None]),
        ("watch", {"retryStrategy": None}, [b"first", None]),
        ("half", {}, [None, b"credit"]),
        ("half", {"retryStrategy": None}, [None, None]),
    ],
)
def test_ioredis(address, scenario, options, stored):
    port = address.split(":")[1]
    run_program("node", ROOT / "tests/clients/broken_connections.mjs", port, scenario, json.dumps(options))
    assert redis.Redis.from_url(f"redis://{address}").mget("a", "b") == stored
