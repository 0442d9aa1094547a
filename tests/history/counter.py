"""One writer's counter, kept with Redis's requests. They have no ID, so a lost reply leaves a doubt."""

from .resp import Connection, Refusal, Word, encode


class Counter:
    def __init__(self, key: bytes) -> None:
        steps: list[list[Word]] = [["INCR", key], ["SET", key, 0, "NX", "GET"], ["GET", key]]
        steps += [["MULTI"], ["DECRBY", key, 5], ["INCRBY", key, 6], ["GET", key], ["EXEC"]]
        self._requests = b"".join(map(encode, steps))
        self._seen: int | None = None
        self._doubted = 0  # Additions that may have been made since, or may yet be.

    def forget(self) -> None:
        """A jump may have taken it back."""
        self._seen = None

    def requests(self) -> bytes:
        self._doubted += 2
        return self._requests

    def receive(self, link: Connection) -> list[str]:
        """What is wrong with the replies. Even one that changed nothing may show only what will last."""
        wrong = []
        for adds in 1, 0, 0, None, None, None, None, 1:
            reply = link.receive()
            if adds is None or isinstance(reply, Refusal):
                continue
            count = int((reply[-1] if isinstance(reply, list) else reply) or 0)
            gain = adds if self._seen is None else count - self._seen
            if adds <= gain <= self._doubted:
                self._doubted -= gain
            else:
                wrong.append(f"a counter went from {self._seen} to {count}, with {self._doubted} in doubt")
            self._seen = count
        return wrong
