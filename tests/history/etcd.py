"""Real etcd servers on loopback. `make test` unpacks the program and puts it on PATH."""

import json
import subprocess
import urllib.request

from .recorder import wait_until

_PATIENCE_S = 60
_DIRECT = urllib.request.ProxyHandler({})


class EtcdServer:
    def __init__(self, directory, free_address, tls_context):
        self.directory = directory
        self.url = f"{'https' if tls_context else 'http'}://{free_address()}"
        self.peer_url = f"http://{free_address()}"
        self.options = []
        self.process = None
        self._opener = urllib.request.build_opener(_DIRECT, urllib.request.HTTPSHandler(context=tls_context))

    def start(self):
        words = ["etcd", "--name", self.directory.name, "--data-dir", self.directory, *self.options]
        words += ["--listen-client-urls", self.url, "--advertise-client-urls", self.url]
        words += ["--listen-peer-urls", self.peer_url, "--initial-advertise-peer-urls", self.peer_url]
        with open(self.directory.with_suffix(".log"), "ab") as log:
            self.process = subprocess.Popen(words, stdout=log, stderr=log)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None

    def post(self, path, token="", **fields):
        headers = {"Authorization": token} if token else {}
        request = urllib.request.Request(f"{self.url}/v3/{path}", json.dumps(fields).encode(), headers)
        with self._opener.open(request, timeout=10) as response:
            return json.load(response)

    def is_healthy(self):
        try:
            with self._opener.open(f"{self.url}/health", timeout=2) as response:
                return json.load(response)["health"] == "true"
        except OSError:
            return False

    def leads(self):
        status = self.post("maintenance/status")
        return status.get("leader") == status["header"]["member_id"]


class Etcd:
    """With `tls_context`, which is for the test's own calls, `options` must give the certificates."""

    def __init__(self, directory, free_address, count=1, options=(), tls_context=None):
        self.servers = [EtcdServer(directory / f"etcd{n}", free_address, tls_context) for n in range(count)]
        self.urls = ",".join(server.url for server in self.servers)
        peers = ",".join(f"{server.directory.name}={server.peer_url}" for server in self.servers)
        for server in self.servers:
            server.options = ["--initial-cluster", peers, *options]

    def start(self):
        """Starts those that are down, and waits for all."""
        for server in self.servers:
            if not server.process:
                server.start()
        assert wait_until(lambda: all(server.is_healthy() for server in self.servers), _PATIENCE_S)
        return self

    def kill(self):
        for server in self.servers:
            server.kill()

    def leader(self):
        leaders = []

        def found():
            leaders.extend(server for server in self.servers if server.process and server.leads())
            return leaders

        assert wait_until(found, _PATIENCE_S)
        return leaders[0]
