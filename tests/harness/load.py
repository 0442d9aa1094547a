"""Clients that commit to whichever node takes it, and the check that nothing they were told is lost."""

import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import redis

from .node import wait_until

WRITERS = 4


class Load:
    """Each commit adds a key, and moves its writer's counter on condition of the last.

    So a commit that is lost, or a resend that is not recognised, ends in CONFLICT. `nodes` may change.
    With `forgets_ids`, as across a restore, a resend may get UNKNOWN, and the counter then tells its outcome.
    """

    def __init__(self, nodes, forgets_ids=False):
        self._nodes, self._forgets_ids = nodes, forgets_ids
        self._versions = [[] for _ in range(WRITERS)]
        self._ending, self._abandoned = threading.Event(), threading.Event()
        self._pool = ThreadPoolExecutor(WRITERS)

    def __enter__(self):
        self._writers = [self._pool.submit(self._write, writer) for writer in range(WRITERS)]
        try:
            self.goes_on()
        except BaseException:
            self._abandoned.set()
            raise
        return self

    def __exit__(self, failure, *_):
        try:
            if not failure:
                self.goes_on()
                self._ending.set()
                self._check(*{writer.result(60) for writer in self._writers})
        finally:
            self._abandoned.set()
            self._pool.shutdown()

    def goes_on(self):
        """Returns once every writer has made a few more commits."""
        for writer, versions in zip(self._writers, self._versions):
            goal = len(versions) + 3
            wait_until(lambda: len(versions) >= goal or (writer.done() and writer.result()), "commits")

    def _check(self, primary):
        everyones = [version for versions in self._versions for version in versions]
        assert len(set(everyones)) == len(everyones)
        stored = primary.contents()
        for writer, versions in enumerate(self._versions):
            assert versions == sorted(versions)
            assert stored[b"count/%d" % writer] == b"%d" % len(versions)
            assert all(b"load/%d/%d" % (writer, n) in stored for n in range(len(versions)))

    def _connections(self):
        for turn in count():
            nodes = list(self._nodes)
            node = nodes[turn % len(nodes)]
            yield node, redis.Redis("127.0.0.1", node.port, socket_timeout=2)

    def _write(self, writer):
        """Returns the node that took its last commit."""
        versions, counter, connections = self._versions[writer], f"count/{writer}", self._connections()
        (node, client), since = next(connections), None
        while not self._abandoned.wait(0.002):
            done = len(versions)
            words = ["IF", counter, done] if done else ["IFABSENT", counter]
            words += ["PUT", counter, done + 1, "PUT", f"load/{writer}/{done}", "x" * 100]
            try:
                since = since or client.execute_command("VERSION")[0]
                since = client.execute_command("COMMIT", "ID", f"{writer}/{done}", "SINCE", since, *words)
            except (redis.ConnectionError, redis.TimeoutError, redis.ReadOnlyError):
                self._abandoned.wait(0.02)
                node, client = next(connections)
            except redis.ResponseError as error:
                if self._forgets_ids and str(error).startswith("UNKNOWN"):
                    since, _, [count_now] = client.execute_command("READ", counter)
                    if count_now == b"%d" % (done + 1):
                        versions.append(versions[-1] + 0.5 / (writer + 1))  # its own is not known
                    continue
                assert str(error).startswith("TIMEOUT"), error
            else:
                versions.append(since)
                if self._ending.is_set():
                    return node
