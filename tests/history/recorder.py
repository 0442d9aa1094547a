"""Runs the writers, and a reader for each node, as separate processes."""

import multiprocessing
import time
from collections.abc import Callable

from .forwarding import ForwardingWriter
from .reader import Reader
from .record import Finding, Record
from .resp import Connection, Refusal
from .survey import Survey
from .writer import Writer


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    """A condition that cannot reach its node counts as false."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        try:
            if condition():
                return True
        except OSError:
            pass
        time.sleep(0.05)
    return False


def served_version(address: str, password_file: str = "") -> int | None:
    with Connection(address, 5.0, password_file) as link:
        reply = link.call("VERSION")
    return None if isinstance(reply, Refusal) else int(reply[0])


class Recorder:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._setup = record.setup()
        self.survey = Survey(record, list(self._setup.nodes), self._setup.keyspace.writers)
        self._stop_writing = multiprocessing.Event()
        self._stop = multiprocessing.Event()
        self._writers = []
        for index in range(self._setup.keyspace.writers):
            kind = ForwardingWriter if self._setup.forwarder_of(index) else Writer
            self._writers.append(self._start(kind(record, self.survey, index, self._stop_writing).run))
        self._readers = [self._start(Reader(record, self.survey, node).run) for node in self._setup.nodes]

    def finish(self, patience_s: float) -> None:
        """Settles every commit, lets the nodes converge, and reads all of each."""
        self._stop_writing.set()
        wait_until(lambda: not any(writer.is_alive() for writer in self._writers), patience_s)
        addresses = self._setup.nodes.values()

        def converged() -> bool:
            versions = {served_version(address, self._setup.password_file) for address in addresses}
            return len(versions) == 1 and (versions.pop() or 0) >= self.survey.newest_version()

        wait_until(converged, patience_s)
        self.stop()
        for process in [self._start(self._read_everything, node) for node in self._setup.nodes]:
            process.join()

    def stop(self) -> None:
        self._stop_writing.set()
        self._stop.set()
        for process in self._writers + self._readers:
            process.join()
            if process.exitcode:
                text = "a client failed on a reply that it could not read; see its traceback"
                self._record.append("run", Finding(time.monotonic(), "protocol", text))
        self._writers, self._readers = [], []

    def _read_everything(self, node: str) -> None:
        with self._setup.connect(node, 60.0) as link:
            Reader(self._record, self.survey, node).read_everything(link)

    def _start(self, work: Callable[..., None], node: str | None = None) -> multiprocessing.Process:
        process = multiprocessing.Process(target=work, args=(node or self._stop,), daemon=True)
        process.start()
        return process
