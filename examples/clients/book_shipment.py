#!/usr/bin/env python3
"""Books a container slot exactly once, with redis-py.

usage: book_shipment.py PRIMARY SLOT BOOKING
PRIMARY is host:port, or for a group its name and its members: north@hq1:7379,hq2:7379,hq3:7379
Prints a version at which the booking has the slot. Exits with 1 if another has it. Any other failure
exits with 2, and may leave the booking made: run it again to find out.
"""

import json
import os
import sys
import time
import uuid
from typing import Any, NoReturn

import redis  # type: ignore[import]


def give_up(reason: object) -> NoReturn:
    print(reason, file=sys.stderr)
    sys.exit(2)


def call(primary: redis.Redis, *request: str | int) -> Any:
    """Sends the same request again until there is a reply that settles it."""
    deadline = time.monotonic() + 30
    while True:
        try:
            return primary.execute_command(*request)
        except redis.AuthenticationError:
            raise
        except (redis.ConnectionError, redis.TimeoutError, redis.ResponseError) as error:
            # In a takeover a commit may end in TIMEOUT or FENCED, and yet have been made. redis-py turns
            # LOADING, and a group's READONLY, into ConnectionError.
            passing = str(error).startswith(("TIMEOUT", "FENCED"))
            settled = isinstance(error, redis.ResponseError) and not passing
            if settled or time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def book(primary: redis.Redis, slot: str, booking: str) -> int:
    in_doubt = False
    while True:
        version, _, [holder] = call(primary, "READ", f"slot/{slot}")
        if holder == booking.encode():
            return int(version)
        if holder is not None:
            sys.exit(f"slot {slot} is taken")
        if in_doubt:
            give_up(f"slot {slot} is free, but may have been booked and cancelled; check, then book again")
        request = [
            # The ID names this attempt. One made from the booking and the slot would get the old answer
            # after a cancellation. With SINCE, a resend that comes too late is refused.
            *("COMMIT", "ID", uuid.uuid4().hex, "SINCE", version),
            # Nothing of the commit happens if the slot has been taken since the read.
            *("IFABSENT", f"slot/{slot}"),
            *("PUT", f"slot/{slot}", booking),
            *("PUT", f"booking/{booking}", json.dumps({"slot": slot, "status": "booked"})),
        ]
        try:
            return int(call(primary, *request))
        except redis.ResponseError as error:
            in_doubt = str(error).startswith("UNKNOWN")
            if not in_doubt and not str(error).startswith("CONFLICT"):
                raise


def require_primary(connection: redis.Connection) -> None:
    """A member may name the old primary for a moment, and redis-py would read from it."""
    connection.on_connect()
    connection.send_command("ROLE")
    if connection.read_response()[0] != b"master":
        raise redis.ConnectionError("that member is no longer the primary")


def connect(where: str) -> redis.Redis:
    options = {"password": os.environ.get("TIDEMARK_PASSWORD"), "socket_timeout": 2}
    group, _, addresses = where.rpartition("@")
    if not group:
        return redis.Redis.from_url(f"redis://{addresses}", **options)
    # Each member answers as a Sentinel. After any error, redis-py asks them again where the primary is.
    members = [address.rsplit(":", 1) for address in addresses.split(",")]
    sentinel = redis.Sentinel(members, sentinel_kwargs=options, **options)
    return sentinel.master_for(group, redis_connect_func=require_primary)


def main(where: str, slot: str, booking: str) -> None:
    try:
        print(book(connect(where), slot, booking))
    except (redis.RedisError, ValueError) as error:
        give_up(error)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        give_up(__doc__)
    main(*sys.argv[1:])
