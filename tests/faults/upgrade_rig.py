"""A site of an earlier release with `--sync-followers 1`, on its way to being a pair."""
import os
import tempfile
import time

from harness.wiring import Wiring
from pair_rig import Ledger, Site, follow, start_as_member
from rig import TMP, Node


class OldSite(Ledger):
    def __init__(self, release):
        super().__init__()
        self.release, self.root, self.wiring = release, tempfile.mkdtemp(dir=TMP), Wiring()
        self.first, self.standby = Node("m1", self.root), Node("m2", self.root)
        self.first.program = [os.environ[release]]
        self.first.init().primary("--sync-followers", 1, "--cache-mb", 16)
        follow(self.standby, self.first, release=release)
        self.goes_on(self.first)

    def follower(self, name, **how):
        node = follow(Node(name, self.root), self.first, self.standby, release=self.release, **how)
        assert node.reaches(self.commit(self.first), 20)
        time.sleep(3)  # Those releases count a newcomer once the others have heard of it.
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
