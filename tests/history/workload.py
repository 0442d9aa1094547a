"""Draws one writer's commits: puts, deletes, range deletes, additions, conditions and large values."""

import random
from dataclasses import dataclass, field

from .keyspace import PROBE_KEY, Keyspace, digest, key_bytes
from .record import Operation
from .resp import Word, encode

_LARGEST_VALUE = 1 << 20
_NO_VERSION = b"0" * 16


@dataclass
class Draft:
    head: int
    head_value: bytes
    operations: list[Operation]
    request: bytes
    replies: int  # The last one holds the outcome.
    since: bytes = _NO_VERSION  # As the request has it.
    sends: int = 0
    sent: float = 0.0
    eras: list[int] = field(default_factory=list)
    forgotten: bool = False  # It got UNKNOWN.

    def set_since(self, version: int) -> None:
        old, self.since = self.since, b"%016d" % version
        self.request = self.request.replace(b"$16\r\n" + old, b"$16\r\n" + self.since, 1)

    def altered(self) -> bytes:
        """Another commit with this one's ID."""
        return encode(["COMMIT", "ID", self.head_value, "SINCE", self.since, "PUT", PROBE_KEY, "lost"])


class Workload:
    def __init__(self, keyspace: Keyspace, writer: int, seed: int) -> None:
        self._random = random.Random(f"{seed}/{writer}")
        self._keyspace = keyspace
        self._heads = keyspace.keys_of(writer)[:: keyspace.keys_per_lane]
        self._name = f"{seed}/{writer}"
        self._count = 0
        self.head_values: dict[int, bytes] = {}
        noise = self._random.randbytes(_LARGEST_VALUE)
        self._material = noise + noise.hex().encode()

    def draw(self, count: int) -> list[Draft]:
        """Commits on distinct lanes."""
        heads = self._random.sample(self._heads, min(count, len(self._heads)))
        return [self._draft(head) for head in heads]

    def rival_of(self, draft: Draft) -> bytes | None:
        """A commit whose condition holds until `draft` is applied."""
        old = self.head_values.get(draft.head)
        if old is None:
            return None
        return encode(["COMMIT", "IF", key_bytes(draft.head), old, "PUT", PROBE_KEY, "lost"])

    def _draft(self, head: int) -> Draft:
        self._count += 1
        name = f"{self._name}/{self._count}".encode()
        words: list[Word] = [b"COMMIT", b"ID", name, b"SINCE", _NO_VERSION]
        operations: list[Operation] = []

        def with_value(verb: str, key: int, value: bytes) -> None:
            words.extend((verb, key_bytes(key), value))
            operations.append((verb, key, digest(value)))

        def key_only(verb: str, key: int) -> None:
            words.extend((verb, key_bytes(key)))
            operations.append((verb, key, 0))

        chance = self._random.random
        width = self._keyspace.keys_per_lane - 1
        # Every conditional commit also tests the head, whose values never return. One that has been
        # refused therefore stays refused, even if a copy turns up late on a dead connection.
        conditional = head in self.head_values and chance() < 0.15
        if conditional:
            with_value("IF", head, self.head_values[head] if chance() < 0.9 else b"never")
        with_value("PUT", head, name)
        middle = len(words)
        for _ in range(1 + int(chance() ** 3 * 6)):
            key, kind = head + 1 + int(chance() * width), chance()
            if kind < 0.05:
                words.extend(("DEL", key_bytes(key), *("ADD", key_bytes(key), -self._count) * 2))
                operations.append(("PUT", key, digest(b"%d" % (-2 * self._count))))
            elif kind < 0.84:
                with_value("PUT", key, self._value(key, name))
            elif kind < 0.97:
                key_only("DEL", key)
            else:
                end = self._random.randint(key + 1, head + width + 1)
                words.extend(("DELRANGE", key_bytes(key), key_bytes(end)))
                operations.append(("DELRANGE", key, end))
        if conditional and chance() < 0.2:
            key_only("IFABSENT", head + 1 + int(chance() * width))
        if chance() < 0.03:
            parts: list[list[Word]] = [["MULTI"], words[:middle], ["COMMIT", *words[middle:]], ["EXEC"]]
            return Draft(head, name, operations, b"".join(map(encode, parts)), len(parts))
        return Draft(head, name, operations, encode(words), 1)

    def _value(self, key: int, stamp: bytes) -> bytes:
        """Mostly the key's usual bytes with a small edit, which is what value encoding feeds on."""
        chance = self._random.random()
        if chance < 0.01:
            return b""
        if chance > 0.99998:
            size = self._random.randrange(100_000, _LARGEST_VALUE)
        elif key % 499 == 0:
            size = 1_000 + key * 31 % 20_000
        elif chance > 0.995:
            size = self._random.randrange(500, 5_000)
        else:
            size = key * 7 % 160
        start = key * 7919 % (2 * _LARGEST_VALUE)
        middle = start + int(size * self._random.random())
        return self._material[start:middle] + stamp + self._material[middle : start + size]
