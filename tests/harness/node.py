"""One running primary or follower."""

import json
import resource
import signal
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import redis

PATIENCE_SECONDS = 60


def wait_until(condition, what="the condition", timeout=PATIENCE_SECONDS):
    """Returns the condition's first true result."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return result


_reservations = []


def free_address():
    """A loopback address that stays reserved, so that a stopped node can come back on it.

    A bound socket that never listens keeps the kernel from giving the port to anyone else, while a server
    with SO_REUSEADDR can still take it.
    """
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    _reservations.append(holder)
    return f"127.0.0.1:{holder.getsockname()[1]}"


def release_addresses():
    while _reservations:
        _reservations.pop().close()


class Node:
    """`options` is the rest of the command line, and may be changed between starts."""

    def __init__(self, binary, role, directory, options, client_options=None):
        self.binary = binary
        self.role = role
        self.directory = directory
        self.state_dir = directory.with_name(directory.name + ".state")
        self.log_path = directory.with_name(directory.name + ".log")
        self.address = free_address()
        self.fleet_address = None
        self.http_address = None
        self.options = [str(option) for option in options]
        self.client_options = client_options or {}
        self.confirms_at_start = False  # as an operator does after a promotion or a restore
        self.process = None
        self._client = None

    @property
    def name(self):
        return self.directory.name

    @property
    def port(self):
        return int(self.address.rpartition(":")[2])

    @property
    def token_file(self):
        return self.directory / "join.token"

    @property
    def key_file(self):
        return self.directory / "primary.key"

    def command(self):
        words = [self.binary, self.role, self.directory, "--state-dir", self.state_dir]
        words += ["--listen", self.address]
        if self.fleet_address:
            words += ["--fleet-listen", self.fleet_address]
        if self.http_address:
            words += ["--http", self.http_address]
        if not {"--cache-mb", "--config"} & set(self.options):
            words += ["--cache-mb", 512]  # The default goes by the machine.
        return [str(word) for word in words] + self.options

    def start(self, **popen_options):
        """Returns once the node takes connections, which may be before it answers reads."""
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(self.command(), stdout=log, stderr=log, **popen_options)
        self._client = None
        wait_until(self._listening, f"{self.directory.name} to listen")
        if self.confirms_at_start and self.role == "primary":
            self.confirms_at_start = False
            with suppress(redis.ResponseError):  # It may be fenced.
                self.call("TOKEN", "CONFIRM")
        return self

    def start_as(self, role):
        """As start(), but a promoted follower leaves its options behind."""
        if role != self.role:
            self.role, self.options = role, []
        return self.start()

    def _listening(self):
        assert self.running, f"{self.directory.name} exited with {self.process.returncode}:\n{self.log()}"
        for address in filter(None, [self.address, self.http_address]):
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", int(address.rpartition(":")[2]))) != 0:
                    return False
        return True

    @property
    def running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self):
        self.process.send_signal(signal.SIGCONT)
        self.process.terminate()
        code = self.process.wait(PATIENCE_SECONDS)
        self.process = None
        assert code == 0, f"{self.directory.name} exited with {code}:\n{self.log()}"

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.process = None

    def limit_files_to(self, size):
        """Stands in for a full disk, since mounting one needs privileges. None lifts the limit."""
        resource.prlimit(
            self.process.pid, resource.RLIMIT_FSIZE, (size or resource.RLIM_INFINITY, resource.RLIM_INFINITY)
        )

    def spoil_page(self, value):
        """Damages a stopped node's page that holds this text, among values that do not compress."""
        data = self.directory / "data"
        stored = data.read_bytes()
        assert value in stored
        data.write_bytes(stored.replace(value, value.swapcase()))

    def is_frozen(self):
        states = Path(f"/proc/{self.process.pid}/task").glob("*/status")
        return all("(stopped)" in state.read_text() for state in states)

    def log(self):
        return self.log_path.read_text(errors="replace")

    def client(self, **options):
        """A new redis-py client whose execute_command gives replies as they were sent."""
        client = redis.Redis(
            "127.0.0.1", self.port, socket_timeout=PATIENCE_SECONDS, **{**self.client_options, **options}
        )
        client.response_callbacks.clear()
        return client

    def call(self, *words):
        self._client = self._client or self.client()
        return self._client.execute_command(*words)

    def put(self, pairs):
        """Commits a dict and returns the version."""
        return self.call("COMMIT", *(word for pair in pairs.items() for word in ("PUT", *pair)))

    def read(self, key):
        return self.call("READ", key)[2][0]

    def contents(self, prefix=b""):
        """Every key and value, for a node that is not changing."""
        pairs, start, more = {}, prefix, True
        end = prefix and prefix[:-1] + bytes([prefix[-1] + 1])
        while more:
            _, _, flat, more = self.call("RANGE", start, end)
            pairs.update(zip(flat[::2], flat[1::2]))
            start = flat[-2] + b"\0" if flat else start
        return pairs

    def version(self):
        return self.call("VERSION")[0]

    def restore_id(self):
        return self.call("VERSION")[1]

    def info(self):
        lines = self.call("INFO").decode().splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)

    def status(self):
        return json.loads(self.call("STATUS", "FLEET"))

    def wait_state(self, *states):
        wait_until(lambda: self.info()["state"] in states, f"{self.directory.name} to be {states}")

    def wait_version(self, version):
        def reached():
            try:
                return self.version() >= version
            except redis.BusyLoadingError:
                return False

        wait_until(reached, f"{self.directory.name} to reach version {version}")
