"""Debian's Redis, or the program that OTHER_SERVER names, to compare with."""

import os
import subprocess
from contextlib import closing, contextmanager, suppress

from .node import free_address, wait_until
from .wire import Wire

PROGRAM = os.environ.get("OTHER_SERVER", "redis-check-rdb")


@contextmanager
def redis_server(directory):
    """Gives its address. The package redis-server is only a service, and a link to this program."""
    address = free_address()
    host, port = address.split(":")
    command = ["redis-server", "--bind", host, "--port", port, "--save", "", "--dir", directory]

    def answers():
        with suppress(ConnectionError), closing(Wire(address)) as wire:
            return wire.call("PING") == "PONG"

    with subprocess.Popen(command, executable=PROGRAM, stdout=subprocess.DEVNULL) as server:
        try:
            wait_until(answers, "Redis")
            yield address
        finally:
            server.kill()
