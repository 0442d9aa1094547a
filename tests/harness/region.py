"""The machines that the manual's procedures for a pair name, with a depot and a ship that follow them."""

from .node import free_address, wait_until


class Region:
    def __init__(self, lab):
        self.machines = self.hq1, self.hq2, self.hq3 = [lab.member(f"hq{number}") for number in (1, 2, 3)]
        for node in self.machines:
            node.fleet_address, node.http_address = free_address(), free_address()
        self.fleet_address = ",".join(node.fleet_address for node in self.machines)
        self.token_file = self.hq1.token_file

    def start_standby_as_follower(self):
        standby = self.hq2
        standby.role = "follower"
        standby.options = ["--name", "hq2", "--primary", self.hq1.fleet_address]
        standby.options += ["--token-file", str(self.token_file)]
        standby.start().wait_state("in_step")


class Followers:
    """A depot that stays connected, and a ship that is at sea until the check."""

    def __init__(self, lab, primaries, binary=None):
        self._nodes = self.depot, self.ship = [
            lab.follower(primaries, name=name, start=False) for name in ("depot", "ship")
        ]
        for node in self._nodes:
            node.binary = binary or node.binary
            node.start().wait_state("in_step")
        self._restore_ids = [node.restore_id() for node in self._nodes]
        self.ship.stop()

    def expect_to_have_followed(self, primary):
        """With no snapshot but each one's first, and no new restore id."""
        self.ship.start()
        for node in self._nodes:
            node.wait_version(primary.version())
            assert node.contents() == primary.contents()
        assert [node.restore_id() for node in self._nodes] == self._restore_ids
        assert [node.info()["snapshots_applied"] for node in self._nodes] == ["1", "0"]
        wait_until(lambda: [row["name"] for row in primary.status()["fleet"]] == ["depot", "ship"])
