"""A group under load, with a standby that mends wide damage over a narrow link."""
import os
import threading
import time

import group_rig
import rig
from survivor_rig import NarrowWiring, received_mb

MEGABYTES = 10


class Mend:
    """One standby's leaves are damaged. It returns once that member has most of its copy."""

    def __init__(self, size=2):
        group_rig.Wiring = NarrowWiring
        self.group = group = group_rig.Pair(size, round_trip=0, options=("--cache-mb", 64, "--scrub-rate", 0))
        self.values = {f"cargo/{n:05}": os.urandom(1000) for n in range(MEGABYTES * 1000)}
        client, words = rig.Client(group.primary().port), [("PUT", *each) for each in self.values.items()]
        for at in range(0, len(words), 1000):
            version = client("COMMIT", *[word for put in words[at : at + 1000] for word in put])
        self.member = member = group.standbys()[-1]
        assert member.reaches(version, 60)
        member.stop()
        self.spoil()
        group.wiring.rates[member] = 1_000_000
        member.start()
        assert group.whole(60)
        threading.Thread(target=self.load, daemon=True).start()
        self.before = received_mb(member)
        self.find_damage()
        assert rig.until(lambda: (self.damaged() or 0) > 100, 30), member.status()
        self.receive(0.7 * MEGABYTES)

    def find_damage(self):
        """Out of the primary's hearing, or a first copy would mend only what had been found by then."""
        self.group.wiring.cut(self.member)
        time.sleep(1.5)
        self.member.call("READ", *list(self.values)[::2])
        self.member.call("TICKET")
        self.group.wiring.heal()

    def spoil(self):
        spoiled = list(self.values.values())[:-50]  # the load goes to the last leaf
        marks = {value[at : at + 8] for value in spoiled for at in range(500, 516)}
        with open(f"{self.member.dir}/data", "r+b") as file:
            data = file.read()
            for at in range(0, len(data), 16):
                if data[at : at + 8] in marks:
                    os.pwrite(file.fileno(), bytes(8), at)

    def load(self):
        while True:
            for member in self.group.members:
                member.call("COMMIT", "PUT", "position", os.urandom(20), timeout=2)
            time.sleep(0.05)

    def damaged(self):
        return self.member.status().get("damaged_ranges")

    def received(self):
        return received_mb(self.member) - self.before

    def receive(self, megabytes):
        assert rig.until(lambda: self.received() >= megabytes, 60), self.member.tail()

    def finish(self, after):
        """The member must become sound, and be sent each page about once."""
        most = 1.5 * MEGABYTES
        rig.until(lambda: self.damaged() == 0 or self.received() > most, 90)
        sound = self.damaged() == 0 and self.group.whole(60)
        keys = list(self.values)[::20]
        rig.finish(
            sound and self.member.call("READ", *keys)[2] == [self.values[key] for key in keys],
            f"after {after}, the member has received {self.received():.0f} MB for a database of {MEGABYTES},"
            f" and has {self.damaged()} damaged pages",
        )
