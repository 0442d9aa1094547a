"""Follows a key range with CHANGES, with redis-py. depot_screen.py and local_index.py use it."""

import os
import time
from collections.abc import Iterator

import redis  # type: ignore[import]

# b"PUT" with a key and its value, or b"DELRANGE" with a start and an end. An empty bound is open.
Operation = list[bytes]


def next_version(node: redis.Redis, since: int, start: str, end: str) -> tuple[int, list[Operation]]:
    version, _, operations, rest = node.execute_command("CHANGES", since, start, end, "BLOCK", 10_000)
    if rest is None:
        return version, operations
    # There is more than one page, and all must be of one version.
    version, operations, rest = node.execute_command("PIN")[0], [], start
    while rest is not None:
        _, _, page, rest = node.execute_command("AT", version, "CHANGES", since, rest, end)
        operations += page
    return version, operations


def follow(address: str, since: int, start: str, end: str) -> Iterator[tuple[int, list[Operation]]]:
    """Yields a version and what leads to it from the last one, for ever. `since` is 0 for an empty copy."""
    node = redis.Redis.from_url(
        f"redis://{address}", password=os.environ.get("TIDEMARK_PASSWORD"), socket_timeout=15
    )
    while True:
        try:
            since, operations = next_version(node, since, start, end)
        except redis.AuthenticationError:
            raise
        except (redis.ConnectionError, redis.TimeoutError):
            time.sleep(1)
        except redis.ResponseError as error:
            if str(error).startswith("ABANDONED"):
                # A restore dropped our version. From 0, the operations replace the whole range.
                since = 0
            elif str(error).startswith(("TIMEOUT", "EXPIRED")):
                time.sleep(1)
            else:
                raise
        else:
            if operations:
                yield since, operations
