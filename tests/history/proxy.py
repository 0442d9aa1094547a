"""TCP proxies in front of the nodes' fleet ports, through which links can be cut one way or both.

A cut holds bytes back without closing anything, as a lost route does. A node can also be given an
HTTP proxy, which leads to the same links.
"""

import math
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

_TUNNEL_OPEN = b"HTTP/1.1 200 Connection established\r\nProxy-Agent: history\r\n\r\n"


def socket_name(local_port: int, remote_port: int) -> str | None:
    """What /proc/PID/fd calls the loopback socket with these ports."""
    with Path("/proc/net/tcp").open() as table:
        for fields in map(str.split, table):
            if fields[1].endswith(f":{local_port:04X}") and fields[2].endswith(f":{remote_port:04X}"):
                return f"socket:[{fields[9]}]"
    return None


def _read_request_line(link: socket.socket) -> list[str]:
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        if not (byte := link.recv(1)):
            raise ConnectionError("closed")
        head += byte
    return head.decode().split()[:2]


def _shut(*ends: socket.socket) -> None:
    for end in ends:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


class Network:
    def __init__(self, owner_of_socket: Callable[[str], str | None]) -> None:
        self.deaf: set[str] = set()
        self.mute: set[str] = set()
        self.severed: set[tuple[str | None, str | None]] = set()  # Senders, and those who do not hear them.
        # For a caller and an address, the node and port that it reaches there in place of the usual one.
        self.detours: dict[tuple[str, str], tuple[str, int]] = {}
        self.garbled: set[str] = set()
        self.bytes_per_s: dict[str, int] = {}
        self.received: Counter[str | None] = Counter()
        self.deaf_after: dict[str | None, int] = {}  # A value of `received`.
        self.proxy_refusals: dict[str, bytes] = {}  # What a node's proxy says instead of opening a tunnel.
        self.proxy_requests: Counter[str] = Counter()
        self.direct_callers: set[str | None] = set()
        self._owner_of_socket = owner_of_socket
        self._listeners: list[socket.socket] = []
        self._fronts: dict[str, tuple[str, int]] = {}
        self._callers: dict[socket.socket, str | None] = {}

    def front(self, node: str, port: int) -> str:
        """Returns the address at which others reach that node's port."""
        address = self._serve(lambda near: self._take_call(near, node, port))
        self._fronts[address] = node, port
        return address

    def route(self, caller: str, callee: str, port: int) -> str:
        """An address for one caller alone. Looking up who calls would slow each of many short connections."""
        return self._serve(lambda near: self._carry(near, caller, callee, port))

    def http_proxy(self, node: str) -> str:
        """Returns the address for that node's --proxy."""
        return self._serve(lambda near: self._tunnel(near, node))

    def reset(self, node: str) -> None:
        """Closes the links that the node has dialled."""
        _shut(*(near for near, caller in self._callers.copy().items() if caller == node))

    def heal(self, node: str) -> None:
        self.deaf.discard(node)
        self.mute.discard(node)
        self.garbled.discard(node)
        self.bytes_per_s.pop(node, None)
        self.deaf_after.pop(node, None)
        self.proxy_refusals.pop(node, None)

    def has_gone_deaf(self, node: str | None) -> bool:
        return node in self.deaf or self.received[node] >= self.deaf_after.get(node, math.inf)

    def close(self) -> None:
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def _serve(self, handle: Callable[[socket.socket], None]) -> str:
        def answer(near: socket.socket) -> None:
            with suppress(OSError), near:
                near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                handle(near)

        def accept() -> None:
            with suppress(OSError):
                while True:
                    threading.Thread(target=answer, args=(listener.accept()[0],), daemon=True).start()

        listener = socket.create_server(("127.0.0.1", 0))
        self._listeners.append(listener)
        threading.Thread(target=accept, daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def _take_call(self, near: socket.socket, callee: str, port: int) -> None:
        caller = self._owner_of_socket(socket_name(near.getpeername()[1], near.getsockname()[1]) or "")
        self.direct_callers.add(caller)
        self._carry(near, caller, callee, port)

    def _tunnel(self, near: socket.socket, caller: str) -> None:
        method, address = _read_request_line(near)
        self.proxy_requests[caller] += 1
        if (refusal := self.proxy_refusals.get(caller)) is not None:
            near.sendall(refusal)
            while near.recv(1 << 16):  # It is for the caller to give up.
                pass
        elif method == "CONNECT" and address in self._fronts:
            callee = self.detours.get((caller, address), self._fronts[address])
            self._carry(near, caller, *callee, greeting=_TUNNEL_OPEN)

    def _carry(
        self, near: socket.socket, caller: str | None, callee: str, port: int, greeting: bytes = b""
    ) -> None:
        with socket.create_connection(("127.0.0.1", port)) as far:
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for byte in greeting:  # So that it arrives in pieces.
                near.sendall(bytes([byte]))
            self._callers[near] = caller
            back = threading.Thread(target=self._pump, args=(far, near, callee, caller), daemon=True)
            back.start()
            self._pump(near, far, caller, callee)
            back.join()
            del self._callers[near]

    def _pump(
        self, source: socket.socket, sink: socket.socket, sender: str | None, receiver: str | None
    ) -> None:
        with suppress(OSError):
            while True:
                data = source.recv(1 << 17)
                while (
                    sender in self.mute or self.has_gone_deaf(receiver) or (sender, receiver) in self.severed
                ):
                    time.sleep(0.02)
                if not data:
                    break
                if receiver and receiver in self.garbled:
                    self.garbled.discard(receiver)
                    data = data[:-1] + bytes([data[-1] ^ 1])
                sink.sendall(data)
                self.received[receiver] += len(data)
                if rate := self.bytes_per_s.get(receiver or ""):
                    time.sleep(len(data) / rate)
        _shut(source, sink)
