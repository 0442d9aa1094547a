"""Clients that hide nothing: RESP over a bare socket, and one HTTP request."""

import http.client
import json
import socket
from types import SimpleNamespace

from .node import PATIENCE_SECONDS


class Refusal(str):
    """An error reply."""


def encode(*words):
    parts = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(part), part) for part in parts)


class Wire:
    def __init__(self, address, tls=None):
        host, _, port = address.rpartition(":")
        self.socket = socket.create_connection((host, int(port)), timeout=PATIENCE_SECONDS)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=host)
        self.input = self.socket.makefile("rb")

    def send(self, data):
        self.socket.sendall(data)
        return self

    def call(self, *words):
        return self.send(encode(*words)).reply()

    def reply(self):
        line = self.input.readline()
        assert line.endswith(b"\r\n"), f"the connection ended after {line}"
        kind, text = chr(line[0]), line[1:-2].decode()
        if kind in "+-":
            return text if kind == "+" else Refusal(text)
        if kind == "_" or (kind in "$*" and text == "-1"):
            return None
        if kind == "$":
            return self.input.read(int(text) + 2)[:-2]
        if kind == "%":
            return {self.reply(): self.reply() for _ in range(int(text))}
        return int(text) if kind == ":" else [self.reply() for _ in range(int(text))]

    def rest(self):
        """All that comes until the server closes the connection."""
        return self.input.read()

    def close(self):
        self.input.close()
        self.socket.close()


def fetch(node, path, method="GET", body=None, headers=None, tls=None):
    """A dict as `body` is posted as JSON."""
    if isinstance(body, dict):
        method, body, headers = (
            "POST",
            json.dumps(body),
            {"Content-Type": "application/json", **(headers or {})},
        )
    if tls:
        connection = http.client.HTTPSConnection(node.http_address, timeout=PATIENCE_SECONDS, context=tls)
    else:
        connection = http.client.HTTPConnection(node.http_address, timeout=PATIENCE_SECONDS)
    connection.request(method, path, body, headers or {})
    response = connection.getresponse()
    data = response.read()
    connection.close()
    is_json = data and response.headers["Content-Type"] == "application/json"
    return SimpleNamespace(
        status=response.status,
        headers=response.headers,
        body=data,
        json=json.loads(data) if is_json else None,
    )
