"""Stock clients that count through a follower: with an ID, and without one, which they never resend."""

import http.client
import json
import subprocess
import threading
import time

import redis

from . import ROOT

PASSING = "OFFLINE", "TIMEOUT", "READONLY", "LOADING", "closed"


class Counter:
    """Its requests give the reply, or the error's code."""

    def __init__(self, name, node):
        self.name, self.node = name, node
        self.commits = self.increments = self.in_doubt = 0

    def failed(self, code):
        assert code in PASSING, code
        time.sleep(0.02)
        return code

    def run(self, since, ending):
        while not ending.is_set():
            while isinstance(version := self.commit(f"{self.name}/{self.commits}", since), str):
                pass
            since, self.commits = version, self.commits + 1
            count = self.read()
            assert isinstance(count, str) or count == self.commits
            reply = self.increment()
            self.increments += isinstance(reply, int)
            self.in_doubt += reply in ("TIMEOUT", "closed")


class RedisPyCounter(Counter):
    def __init__(self, name, node):
        super().__init__(name, node)
        self.client = redis.Redis("127.0.0.1", node.port, socket_timeout=60)

    def call(self, *words):
        try:
            return self.client.execute_command(*words)
        except redis.ReadOnlyError:
            return self.failed("READONLY")
        except redis.BusyLoadingError:
            return self.failed("LOADING")
        except redis.ConnectionError:
            return self.failed("closed")
        except redis.ResponseError as error:
            return self.failed(str(error).split()[0])

    def commit(self, name, since):
        return self.call("COMMIT", "ID", name, "SINCE", since, "ADD", self.name, 1)

    def read(self):
        reply = self.call("READ", self.name)
        return reply if isinstance(reply, str) else int(reply[2][0])

    def increment(self):
        return self.call("INCRBY", f"{self.name}/plain", 1)


class HttpCounter(Counter):
    def __init__(self, name, node):
        super().__init__(name, node)
        self.client = http.client.HTTPConnection(node.http_address, timeout=60)

    def call(self, path, body=None):
        try:
            words = ("POST", path, json.dumps(body), {"Content-Type": "application/json"})
            self.client.request(*words if body else ("GET", path))
            response = self.client.getresponse()
            content = json.load(response)
        except (OSError, http.client.HTTPException):
            self.client.close()
            return self.failed("closed")
        if response.status != 200:
            return self.failed(content["error"])
        return content["version"] if body else content

    def add(self, key, **more):
        return self.call("/v1/commit", {"operations": [{"op": "add", "key": key, "amount": 1}], **more})

    def commit(self, name, since):
        return self.add(self.name, id=name, since=since)

    def read(self):
        return self.call(f"/v1/keys/{self.name}")

    def increment(self):
        return self.add(f"{self.name}/plain")


class ProgramCounter(Counter):
    def __init__(self, name, node, library):
        super().__init__(name, node)
        script = ROOT / "tests/clients/forwarded_counts"
        self.program = (
            ["php", f"{script}.php"] if library == "phpredis" else ["node", f"{script}.mjs", library]
        )

    def run(self, since, ending):
        words = [*self.program, self.node.port, self.name, since]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(list(map(str, words)), **pipes) as process:
            threading.Thread(target=lambda: ending.wait() and process.stdin.close(), daemon=True).start()
            for line in process.stdout:
                vars(self).update(json.loads(line))
        assert process.returncode == 0
