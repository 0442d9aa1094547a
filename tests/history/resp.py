"""A blocking RESP2 client that keeps error replies as values, so that they can be recorded."""

import socket
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

Word = bytes | str | int


class Refusal(NamedTuple):
    """An error reply."""

    code: str
    text: str


def encode(words: Sequence[Word]) -> bytes:
    parts = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(parts) + b"".join([b"$%d\r\n%b\r\n" % (len(p), p) for p in parts])


class Connection:
    """Raises OSError when the link fails or stays silent for `timeout_s`."""

    def __init__(self, address: str, timeout_s: float, password_file: str = "") -> None:
        host, port = address.rsplit(":", 1)
        self._socket = socket.create_connection((host, int(port)), timeout_s)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._replies = self._socket.makefile("rb", 1 << 16)
        if password_file:
            self.call("AUTH", Path(password_file).read_bytes().strip())

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, *_: object) -> None:
        self._replies.close()
        self._socket.close()

    def send(self, requests: bytes) -> None:
        self._socket.sendall(requests)

    def receive(self) -> Any:
        line = self._replies.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, body = line[:1], line[1:-2]
        if kind == b":":
            return int(body)
        if kind == b"$":
            return self._bulk(int(body))
        if kind == b"*":
            return None if body == b"-1" else [self.receive() for _ in range(int(body))]
        if kind == b"+":
            return body
        if kind == b"-":
            code, _, text = body.decode(errors="replace").partition(" ")
            return Refusal(code, text)
        raise ValueError(f"not RESP2: {line[:80]!r}")

    def call(self, *words: Word) -> Any:
        self.send(encode(words))
        return self.receive()

    def info(self) -> dict[str, str]:
        lines = self.call("INFO").decode().splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)

    def _bulk(self, size: int) -> bytes | None:
        if size < 0:
            return None
        data: bytes = self._replies.read(size + 2)
        if len(data) != size + 2:
            raise ConnectionError("closed")
        return data[:-2]
