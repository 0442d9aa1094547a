#!/usr/bin/env python3
"""Books a container slot exactly once, with redis-py.

usage: book_shipment.py PRIMARY_ADDRESS SLOT BOOKING
Prints the booking's version. Exits with 1 if another booking has the slot.
"""

import json
import os
import sys
import time

import redis  # type: ignore[import]


def book(primary: redis.Redis, slot: str, booking: str) -> int:
    """Returns the version of the commit that made the booking."""
    request = [
        # If the reply is lost, sending the same ID again returns the first version and changes nothing.
        *("COMMIT", "ID", f"book/{booking}/{slot}"),
        # Nothing of the commit happens if the slot is taken.
        *("IFABSENT", f"slot/{slot}"),
        *("PUT", f"slot/{slot}", booking),
        *("PUT", f"booking/{booking}", json.dumps({"slot": slot, "status": "booked"})),
    ]
    deadline = time.monotonic() + 30
    while True:
        try:
            return int(primary.execute_command(*request))
        except redis.AuthenticationError:
            raise
        except (redis.ConnectionError, redis.TimeoutError):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def main(address: str, slot: str, booking: str) -> None:
    primary = redis.Redis.from_url(
        f"redis://{address}", password=os.environ.get("TIDEMARK_PASSWORD"), socket_timeout=5
    )
    try:
        print(book(primary, slot, booking))
    except redis.ResponseError as error:
        sys.exit(f"slot {slot} is taken" if str(error).startswith("CONFLICT") else str(error))


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
