"""Follows a key range with CHANGES, with redis-py. depot_screen.py and local_index.py use it."""

import os
import sys
import time
from collections.abc import Iterator
from typing import Any, NamedTuple

import redis  # type: ignore[import]

# b"PUT" with a key and its value, or b"DELRANGE" with a start and an end. An empty bound is open.
Operation = list[bytes]

# These pass by themselves, or once the node has been mended or restored.
PASSING_ERRORS = ("TIMEOUT", "EXPIRED", "NOSPACE", "CORRUPT", "FENCED")
# The node keeps old pages for each pin until it ends, so a long one in every round would spend its budget.
SHORTEST_PIN_MS, LONGEST_PIN_MS = 1000, 60_000


class Position(NamedTuple):
    """How far a copy has got. The default is that of an empty one."""

    version: int = 0
    # A version means something only with these two. Where either differs, it may be another history's.
    restore_id: int = 0
    database: str = ""
    # With its epoch it names one commit, even on a node that does not know that it has gone back.
    epoch: str = ""


def checked(node: redis.Redis, held: Position) -> Position:
    """`held` if the node still has that history, and otherwise the start of the node's own."""
    info = node.info()
    # From 0, the operations replace the whole range.
    start = Position(0, info["restore_id"], str(info["database_id"]))
    return held if held._replace(version=0, epoch="") == start else start


def together(node: redis.Redis, *requests: tuple[Any, ...]) -> list[Any]:
    """The replies to requests that go at once, on the node's one connection."""
    node.connection.send_packed_command(node.connection.pack_commands(requests))
    try:
        return [node.connection.read_response() for _ in requests]
    except redis.ResponseError:
        node.connection.disconnect()  # Other replies may be on their way.
        raise


def next_version(
    node: redis.Redis, held: Position, start: str, end: str, pin_ms: int
) -> tuple[Position, list[Operation]]:
    since, restore_id, database, epoch = held
    # A node that lacks our commit answers TIMEOUT while it is behind, and ABANDONED on another history.
    at_least = ("ATLEAST", since, epoch) if since else ()

    def with_epoch(*request: Any) -> tuple[Any, str]:
        reply, last_read = together(node, (*at_least, *request), ("LASTREAD", "EPOCH"))
        return reply, last_read[1].decode() if last_read else ""

    reply, epoch = with_epoch("CHANGES", since, start, end, "LIMIT", 10_000, "BLOCK", 10_000)
    version, replied_id, operations, rest = reply
    if rest is not None:
        # There is more than one page, and all must be of one version.
        (version, _, _), epoch = with_epoch("PIN", pin_ms)
        operations, rest = [], start
    while rest is not None and replied_id == restore_id:
        page = "AT", version, "CHANGES", since, rest, end
        _, (_, replied_id, more, rest) = together(node, ("AT", version, "PIN", pin_ms), page)
        operations += more
    if replied_id != restore_id:
        return Position(0, replied_id, database), []
    return Position(version, restore_id, database, epoch), operations


def follow(address: str, held: Position, start: str, end: str) -> Iterator[tuple[Position, list[Operation]]]:
    """Yields a position and what leads to it from the last one, for ever."""
    pool = redis.Redis.from_url(
        f"redis://{address}", password=os.environ.get("TIDEMARK_PASSWORD"), socket_timeout=15
    )
    pin_ms = SHORTEST_PIN_MS
    while True:
        try:
            # One connection, unlike a pool, is never replaced without an error.
            with pool.client() as node:
                held = checked(node, held)
                while True:
                    held, operations = next_version(node, held, start, end, pin_ms)
                    pin_ms = max(pin_ms * 9 // 10, SHORTEST_PIN_MS)
                    if operations:
                        yield held, operations
        except redis.AuthenticationError:
            raise
        except (redis.ConnectionError, redis.TimeoutError):
            time.sleep(1)
        except redis.ResponseError as error:
            if str(error).startswith("ABANDONED") or (held.version and str(error).startswith("OUTSIDE")):
                # A restore dropped our version, or the node's slice has gained the range since.
                held = Position()
            elif str(error).startswith(PASSING_ERRORS):
                print(f"Trying again after: {error}", file=sys.stderr)
                if str(error).startswith("EXPIRED"):
                    pin_ms = min(2 * pin_ms, LONGEST_PIN_MS)  # The link or the disk is slow.
                time.sleep(1)
            else:
                raise
