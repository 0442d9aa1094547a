"""A follower of a slice that keeps changing, and is killed, whatever faults the fleet suffers meanwhile."""

import random
import threading
import time
from contextlib import suppress
from dataclasses import replace

from .fleet import Fleet, Unexpected
from .keyspace import digest, key_bytes, key_number
from .record import Finding, Read, Span
from .resp import Connection, Refusal, Word
from .stage import Stage

_PARTS = 12  # Of the keys. The first is in every definition, and the last in none.


class Ship:
    def __init__(self, stage: Stage) -> None:
        self._stage, fleet = stage, stage.fleet
        self._node = fleet.hidden(
            replace(
                fleet.nodes[-1],
                name="ship",
                home=fleet.root / "ship",
                relays=False,
                proxy="",
                token_name="ship",
            )
        )
        self._node.disk.mkdir(parents=True)
        setup = stage.record.setup()
        share = setup.keyspace.size // _PARTS
        self._parts = [range(part * share, (part + 1) * share) for part in range(_PARTS)]
        self._random = random.Random(f"{setup.seed}/ship")
        self._shown = 0, 0  # The restore id and the version.
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._sail)

    def start(self) -> None:
        self._stage.expect("slices", "a slice is defined", lambda: self._define(self._parts[:1]))
        self._stage.expect("slices", "its token is issued", self._get_token)
        self._stage.fleet.start(self._node)
        self._thread.start()

    def stop(self) -> None:
        self._stop.set()
        if self._thread.is_alive():
            self._thread.join()

    def finish(self) -> None:
        """After the last commit."""
        self.stop()
        stage, held = self._stage, self._draw_parts()
        stage.expect("slices", "the slice is changed", lambda: self._define(held))
        stage.expect_caught_up(self._node)

        def holds_just_that() -> bool:
            with Connection(self._node.address, 5.0) as link:
                return [part for part in self._parts if self._scan(link, part)] == held

        stage.expect("slices", "the ship holds its last definition", holds_just_that)
        self._node.stop()
        stage.fleet.run("verify", *self._node.directories)

    def _ask_primary(self, *words: Word) -> bytes | None:
        for node in self._stage.fleet.nodes:
            with suppress(OSError), Connection(node.address, 2.0) as link:
                if not isinstance(reply := link.call(*words), Refusal):
                    return reply if isinstance(reply, bytes) else b"OK"
        return None

    def _get_token(self) -> int:
        token = self._ask_primary("TOKEN", "ISSUE", "ship", "SLICE", "voyage")
        return self._stage.fleet.token("ship").write_bytes(token or b"")

    def _draw_parts(self) -> list[range]:
        return self._parts[:1] + [part for part in self._parts[1:-1] if self._random.random() < 0.5]

    def _define(self, parts: list[range]) -> bool:
        words = [word for part in parts for word in (b"RANGE", key_bytes(part.start), key_bytes(part.stop))]
        return self._ask_primary("SLICE", "SET", "voyage", *words) is not None

    def _sail(self) -> None:
        stage = self._stage
        try:
            while not self._stop.is_set():
                if self._random.random() < 0.6 and self._define(self._draw_parts()):
                    stage.note(self._node, "slice-change")
                self._read_for(self._random.choice([0.05, 0.3, 1.5]))
                if self._random.random() < 0.2:
                    stage.note(self._node, "ship-kill")
                    self._node.kill()
                    Fleet.start(stage.fleet, self._node, pace=self._random.choice(["", "500ms"]))
        except Exception as failure:
            promise = failure.promise if isinstance(failure, Unexpected) else "protocol"
            stage.record.append("run", Finding(time.monotonic(), promise, repr(failure)))

    def _read_for(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end and not self._stop.wait(0.01):
            part = self._random.choice(self._parts)
            with suppress(OSError), Connection(self._node.address, 2.0) as link:
                # Its edges are where the tree is clipped.
                answered = self._scan(link, self._random.choice([part[:60], part[-60:]]))
                if part is self._parts[-1 if answered else 0]:
                    raise Unexpected(
                        "slices", f"the ship {'answered' if answered else 'refused'} a read in {part}"
                    )

    def _scan(self, link: Connection, keys: range) -> bool:
        """Returns whether they are inside."""
        sent, span = time.monotonic(), Span(keys.start, keys.stop, len(keys), False, False)
        reply = link.call("RANGE", key_bytes(span.start), key_bytes(span.end), "LIMIT", span.limit)
        if isinstance(reply, Refusal):
            if reply.code == "OUTSIDE":
                return False
            raise ConnectionError(reply) if reply.code == "LOADING" else Unexpected("protocol", str(reply))
        version, restore_id, pairs, more = reply
        if (restore_id, version) < self._shown:
            raise Unexpected("P3", f"the ship went back from {self._shown} to {restore_id, version}")
        self._shown = restore_id, version
        found = list(map(key_number, pairs[::2])), list(map(digest, pairs[1::2]))
        read = Read(
            sent, time.monotonic(), "RANGE", version, restore_id, None, *found, span._replace(more=bool(more))
        )
        self._stage.record.append("ship", read)
        return True
