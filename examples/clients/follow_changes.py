"""Follows a key range with CHANGES, with redis-py. depot_screen.py and local_index.py use it."""

import os
import sys
import time
from collections.abc import Iterator

import redis  # type: ignore[import]

# b"PUT" with a key and its value, or b"DELRANGE" with a start and an end. An empty bound is open.
Operation = list[bytes]

# These pass by themselves, or once the node has been mended or restored.
PASSING_ERRORS = ("TIMEOUT", "EXPIRED", "NOSPACE", "CORRUPT", "FENCED")
# The node keeps old pages for each pin until it ends, so a long one in every round would spend its budget.
SHORTEST_PIN_MS, LONGEST_PIN_MS = 1000, 60_000


def next_version(
    node: redis.Redis, since: int, start: str, end: str, pin_ms: int
) -> tuple[int, list[Operation]]:
    version, _, operations, rest = node.execute_command(
        "CHANGES", since, start, end, "LIMIT", 10_000, "BLOCK", 10_000
    )
    if rest is None:
        return version, operations
    # There is more than one page, and all must be of one version.
    version, operations, rest = node.execute_command("PIN", pin_ms)[0], [], start
    while rest is not None:
        requests = node.pipeline(transaction=False)
        requests.execute_command("AT", version, "PIN", pin_ms)
        requests.execute_command("AT", version, "CHANGES", since, rest, end)
        _, reply = requests.execute(raise_on_error=False)
        if isinstance(reply, redis.RedisError):
            raise reply
        _, _, page, rest = reply
        operations += page
    return version, operations


def follow(address: str, since: int, start: str, end: str) -> Iterator[tuple[int, list[Operation]]]:
    """Yields a version and what leads to it from the last one, for ever. `since` is 0 for an empty copy."""
    node = redis.Redis.from_url(
        f"redis://{address}", password=os.environ.get("TIDEMARK_PASSWORD"), socket_timeout=15
    )
    pin_ms = SHORTEST_PIN_MS
    while True:
        try:
            since, operations = next_version(node, since, start, end, pin_ms)
        except redis.AuthenticationError:
            raise
        except (redis.ConnectionError, redis.TimeoutError):
            time.sleep(1)
        except redis.ResponseError as error:
            if str(error).startswith("ABANDONED") or (since and str(error).startswith("OUTSIDE")):
                # A restore dropped our version, or the node's slice has gained the range since.
                # From 0, the operations replace the whole range.
                since = 0
            elif str(error).startswith(PASSING_ERRORS):
                print(f"Trying again after: {error}", file=sys.stderr)
                if str(error).startswith("EXPIRED"):
                    pin_ms = min(2 * pin_ms, LONGEST_PIN_MS)  # The link or the disk is slow.
                time.sleep(1)
            else:
                raise
        else:
            pin_ms = max(pin_ms * 9 // 10, SHORTEST_PIN_MS)
            if operations:
                yield since, operations
