"""A node keeps no buffer of the size of what has passed through it."""

import json
import os
from contextlib import closing

from harness import wait_until
from history.proxy import Network

MIB = 1 << 20
VALUE_BYTES = 7 * MIB


def heap_bytes(node):
    """Pages lie outside the heap."""
    return json.loads(node.call("STATUS", "MEMORY"))["heap_live_bytes"]


def expect_back_near(node, earlier_bytes):
    wait_until(lambda: heap_bytes(node) < earlier_bytes + 3 * MIB, f"{node.name} to free its buffers")


def test_the_log_keeps_its_last_record_on_the_disk_alone(primary):
    earlier, value = heap_bytes(primary), os.urandom(VALUE_BYTES)
    version = primary.put({"large": value})
    expect_back_near(primary, earlier)
    primary.kill()
    primary.start().wait_version(version)
    assert primary.read("large") == value


def test_a_follower_drops_the_chunk_that_a_lost_link_cut_short(lab, primary):
    with closing(Network(lambda _: None)) as network:
        source = network.route("ship", "primary", int(primary.fleet_address.rpartition(":")[2]))
        ship = lab.follower(primary, name="ship", source=source)
        ship.wait_state("in_step")
        earlier = heap_bytes(ship)
        ship.stop()
        primary.put({"large": os.urandom(VALUE_BYTES)})
        network.deaf_after["ship"] = network.received["ship"] + VALUE_BYTES - MIB
        ship.start()
        wait_until(lambda: network.has_gone_deaf("ship"), "most of the value to be sent")
        primary.kill()
        network.reset("ship")
        network.heal("ship")
        expect_back_near(ship, earlier)
