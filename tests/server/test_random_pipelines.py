"""Random pipelines, cut at random and read late, against a model. They reach the states of flow control."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.wire import Refusal, Wire, encode

pytestmark = pytest.mark.sanitized


def plan(chance, prefix):
    """Yields requests, each with its reply less any version."""
    model = {}
    for _ in range(600):
        key = b"%s/%d" % (prefix, chance.randrange(8))
        value = chance.randbytes(chance.choice([0, 10, 10, 10, 100, 100, 5000, 70_000, 600_000]))
        kind = chance.randrange(8)
        if kind < 2:
            model[key] = value
            yield ["SET", key, value], "OK"
        elif kind == 2:
            yield ["DEL", key], int(model.pop(key, None) is not None)
        elif kind == 3:
            yield ["READ", key], [model.get(key)]
        elif kind == 4:
            yield ["RANGE", key, prefix + b"0", "LIMIT", 2], [
                word for pair in sorted(pair for pair in model.items() if pair[0] >= key)[:2] for word in pair
            ]
        elif kind == 5:
            yield ["ECHO", value], value
        elif kind == 6:
            yield ["COMMIT", "PUT", key, value, "IFABSENT", key], "CONFLICT"
        else:
            model[key] = value
            yield from [(["MULTI"], "OK"), (["MSET", key, value], "QUEUED"), (["EXEC"], ["OK"])]


def converse(address, seed):
    chance, wire = random.Random(seed), Wire(address)
    steps = list(plan(chance, b"%d" % seed))
    while steps:
        count = chance.choice([1, 5, 200])
        batch, steps = steps[:count], steps[count:]
        stream = memoryview(b"".join(encode(*request) for request, _ in batch))
        while stream:
            size = chance.choice([1, 7, 1000, 100_000, 3_000_000])
            wire.send(stream[:size])
            stream = stream[size:]
            time.sleep(chance.choice([0, 0, 0.001]))
        for request, expected in batch:
            reply = wire.reply()
            if isinstance(reply, Refusal):
                reply = reply.split()[0]
            elif request[0] in ("READ", "RANGE"):
                reply = reply[2]
            assert reply == expected, (seed, request[:2])


@pytest.mark.parametrize("threads", [1, 3])
def test_random_pipelines(lab, threads):
    node = lab.primary("--network-threads", threads, "--cache-mb", 8)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(converse, [node.address] * 4, range(10 * threads, 10 * threads + 4)))
