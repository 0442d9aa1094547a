"""A running `tidemark archive`."""

import re

from .node import Node, wait_until
from .wire import fetch


def version_of(file):
    return int(file.stem.partition("-v")[2])


class Archiver(Node):
    """Its `address` is that of its metrics."""

    def __init__(self, binary, directory, source, options):
        super().__init__(binary, "archive", directory, options)
        self.source = source
        self.http_address = self.address

    def command(self):
        every = [] if "--every" in self.options else ["--every", "50ms"]
        words = [self.binary, "archive", self.source, self.directory, "--http", self.address, *every]
        return [str(word) for word in words] + self.options

    def files(self):
        return sorted(file for file in self.directory.iterdir() if file.suffix in (".backup", ".delta"))

    def version(self):
        return max(map(version_of, self.files()), default=0)

    def reach(self, version):
        self.wait_version(version)
        return version

    def metric(self, name):
        return float(re.search(rf"\ntidemark_archive_{name} (.*)", fetch(self, "/metrics").body.decode())[1])

    def wait_log(self, text):
        wait_until(lambda: text in self.log(), f"the archive to say {text}")
