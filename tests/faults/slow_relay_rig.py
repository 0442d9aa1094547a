"""A primary under load feeds three relays. Each is reached over a link of its own, and feeds two ships."""
import os
import time

from rig import Node, until
from scale_rig import Load, logged
from thin_link import ThinLink

RATE_OF_CHANGE = 200 * 500


class Fleet:
    def __init__(self, old_relays=None, primary_rate=0):
        self.primary = Node("primary").init().primary("--max-children", 3)
        self.address = ThinLink(self.primary, primary_rate).addr if primary_rate else self.primary.addr
        self.relays, self.ships = [Node(f"relay{n}") for n in range(3)], [Node(f"ship{n}") for n in range(6)]
        for relay in self.relays:
            relay.link, relay.program = ThinLink(relay), old_relays or []
            self.join(relay, "--advertise", relay.link.addr)
        for ship in self.ships:
            ship.relays = False
            self.join(ship)
        self.load = Load(self.primary, lambda n: ("COMMIT", "PUT", n % 20_000, os.urandom(500)), 200, 4)
        time.sleep(5)

    def join(self, node, *options):
        node.follower(self.address, "--cache-mb", 16, *options)
        assert until(lambda: node.status().get("state") == "in_step", 30)

    def ships_of(self, relay):
        return [ship for ship in self.ships if ship.status()["source"] == relay.link.addr]

    def seconds_until_in_step_elsewhere(self, relay, ships):
        began = time.time()

        def elsewhere(status):
            return status["state"] == "in_step" and status["source"] != relay.link.addr

        done = until(lambda: all(elsewhere(ship.status()) for ship in ships), 40, 0.2)
        return time.time() - began if done else float("inf")

    def moves(self):
        return [logged(ship, 'following "') - 1 for ship in self.ships]

    def has_one_root(self):
        version, nodes = self.load.stop(), [self.primary, *self.relays, *self.ships]
        assert all(node.reaches(version, 60) for node in nodes)
        return until(lambda: len({node.status()["root_hash"] for node in nodes}) == 1, 10)
