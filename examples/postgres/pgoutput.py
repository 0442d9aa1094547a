"""Reads version 1 of PostgreSQL's logical replication messages, for a publication of one table."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from io import BytesIO

Row = dict[str, str | None]


@dataclass
class Change:
    old: Row | None
    new: Row | None


@dataclass
class Commit:
    end: str  # its place in the log


class Truncate:
    pass


class Message(BytesIO):
    def number(self, size: int) -> int:
        return int.from_bytes(self.read(size), "big")

    def text(self) -> str:
        return b"".join(iter(lambda: self.read(1), b"\0")).decode()

    def columns(self) -> list[str]:
        self.number(4), self.text(), self.text()  # the table's id, schema and name
        if self.read(1) != b"f":
            raise SystemExit("The table needs REPLICA IDENTITY FULL, so that each change has the old row.")
        names = []
        for _ in range(self.number(2)):
            self.read(1)  # flags
            names.append(self.text())
            self.read(8)  # the type
        return names

    def row(self, columns: list[str], old: Row | None) -> Row:
        row: Row = {}
        for column in columns[: self.number(2)]:
            kind = self.read(1)
            if kind == b"u" and old:  # a long value that has not changed
                row[column] = old[column]
            else:
                row[column] = None if kind == b"n" else self.read(self.number(4)).decode()
        return row

    def change(self, columns: list[str]) -> Change:
        self.number(4)  # the table's id
        change = Change(None, None)
        while part := self.read(1):
            if part == b"N":
                change.new = self.row(columns, change.old)
            else:
                change.old = self.row(columns, None)
        return change


def decode(messages: Iterable[bytes]) -> Iterator[Change | Commit | Truncate]:
    columns: list[str] = []
    for data in messages:
        message = Message(data)
        match message.read(1):
            case b"R":
                columns = message.columns()
            case b"I" | b"U" | b"D":
                yield message.change(columns)
            case b"T":
                yield Truncate()
            case b"C":
                message.read(9)  # flags, and where the commit's record begins
                yield Commit(f"{message.number(4):X}/{message.number(4):X}")
