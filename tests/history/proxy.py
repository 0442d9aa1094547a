"""TCP proxies in front of the nodes' fleet ports, through which links can be cut one way or both.

A cut holds bytes back without closing anything, as a lost route does.
"""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path


def socket_name(local_port: int, remote_port: int) -> str | None:
    """What /proc/PID/fd calls the loopback socket with these ports."""
    with Path("/proc/net/tcp").open() as table:
        for fields in map(str.split, table):
            if fields[1].endswith(f":{local_port:04X}") and fields[2].endswith(f":{remote_port:04X}"):
                return f"socket:[{fields[9]}]"
    return None


class Network:
    def __init__(self, owner_of_socket: Callable[[str], str | None]) -> None:
        self.deaf: set[str] = set()
        self.mute: set[str] = set()
        self.garbled: set[str] = set()
        self.bytes_per_s: dict[str, int] = {}
        self._owner_of_socket = owner_of_socket
        self._listeners: list[socket.socket] = []

    def front(self, node: str, port: int) -> str:
        """Returns the address at which others reach that node's port."""
        listener = socket.create_server(("127.0.0.1", 0))
        self._listeners.append(listener)
        threading.Thread(target=self._accept, args=(listener, node, port), daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def heal(self, node: str) -> None:
        self.deaf.discard(node)
        self.mute.discard(node)
        self.garbled.discard(node)
        self.bytes_per_s.pop(node, None)

    def close(self) -> None:
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def _accept(self, listener: socket.socket, node: str, port: int) -> None:
        with suppress(OSError):
            while True:
                near, _ = listener.accept()
                threading.Thread(target=self._carry, args=(near, node, port), daemon=True).start()

    def _carry(self, near: socket.socket, callee: str, port: int) -> None:
        with suppress(OSError), near, socket.create_connection(("127.0.0.1", port)) as far:
            caller = self._owner_of_socket(socket_name(near.getpeername()[1], near.getsockname()[1]) or "")
            back = threading.Thread(target=self._pump, args=(far, near, callee, caller), daemon=True)
            back.start()
            self._pump(near, far, caller, callee)
            back.join()

    def _pump(
        self, source: socket.socket, sink: socket.socket, sender: str | None, receiver: str | None
    ) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                data = source.recv(1 << 17)
                while sender in self.mute or receiver in self.deaf:
                    time.sleep(0.02)
                if not data:
                    break
                if receiver and receiver in self.garbled:
                    self.garbled.discard(receiver)
                    data = data[:-1] + bytes([data[-1] ^ 1])
                sink.sendall(data)
                if rate := self.bytes_per_s.get(receiver or ""):
                    time.sleep(len(data) / rate)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
