"""A primary and a follower of an earlier release, on their way to being a pair."""
import tempfile

from harness.wiring import Wiring
from pair_rig import Ledger, Site, follow, start_as_member
from rig import TMP, Node


class OldSite(Ledger):
    def __init__(self, program):
        super().__init__()
        self.program, self.root, self.wiring = program, tempfile.mkdtemp(dir=TMP), Wiring()
        self.first, self.standby = Node("m1", self.root), Node("m2", self.root)
        self.first.program = [program]
        self.first.init().primary("--cache-mb", 16)
        follow(self.standby, self.first, program=program)
        self.goes_on(self.first)

    def follower(self, name, **how):
        node = follow(Node(name, self.root), self.first, self.standby, program=self.program, **how)
        assert node.reaches(self.commit(self.first), 20)
        return node

    def upgrade(self, node):
        node.stop()
        node.program = []
        start_as_member(node, [self.first, self.standby], self.wiring)

    def close(self):
        """Both come up on this release. They must form a pair that has every commit."""
        for node in self.first, self.standby:
            node.kill()
            node.program = []
        Site(nodes=[self.first, self.standby], ledger=self).close()
