"""What a script needs to act as a faulty relay or follower that holds an ordinary token."""
import asyncio
import logging
import re
import socket
import ssl
import struct
import threading

from rig import TMP, free_port
from wire import hello, number, send

STEP, COPY_START = 14, 27
HEADER_BYTES = 181
TIED = 4


def sized(data):
    return number(len(data)) + data


class Reader:
    def __init__(self, data, at=0):
        self.data, self.at = data, at

    def take(self, size):
        self.at += size
        return self.data[self.at - size : self.at]

    def number(self):
        byte = self.take(1)[0]
        return byte if byte < 128 else byte & 127 | self.number() << 7

    def position(self):
        """The bytes of a signed header and its lineage."""
        begin = self.at
        self.take(HEADER_BYTES)
        for _ in range(self.number()):
            self.take(8), self.number(), self.number()
        return self.data[begin : self.at]


def version_of(header):
    return struct.unpack_from("<Q", header, 25)[0]


def tls_for(token, side):
    certificate, _, key = re.findall(r"-----BEGIN.*?-----END[^\n]*\n", token, re.S)
    with open(f"{TMP}/faulty.pem", "w") as file:
        file.write(certificate + key)
    tls = ssl.SSLContext(side)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(f"{TMP}/faulty.pem")
    tls.set_alpn_protocols(["tidemark/5"])
    return tls


def faulty_relay(primary, change, change_upward=lambda frame: [frame]):
    """Returns an address that passes frames on. `change` maps each of the primary's to a list of frames."""
    token, port = primary.call("TOKEN", "ISSUE", "depot").decode(), free_port()
    server, client = tls_for(token, ssl.PROTOCOL_TLS_SERVER), tls_for(token, ssl.PROTOCOL_TLS_CLIENT)

    async def pump(reader, writer, change):
        try:
            while True:
                size = int.from_bytes(await reader.readexactly(4), "little")
                for frame in change(await reader.readexactly(size)):
                    writer.write(len(frame).to_bytes(4, "little") + frame)
                    await writer.drain()
        except (OSError, EOFError):
            writer.close()

    async def link(reader, writer):
        above = await asyncio.open_connection("127.0.0.1", primary.fleet, ssl=client)
        await asyncio.gather(pump(reader, above[1], change_upward), pump(above[0], writer, change))

    async def serve():
        await (await asyncio.start_server(link, "127.0.0.1", port, ssl=server)).serve_forever()

    logging.disable()
    threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()
    return f"127.0.0.1:{port}"


class Caller:
    """A follower that has said Hello, and asks for nothing."""

    def __init__(self, source, token):
        plain = socket.create_connection(("127.0.0.1", source.fleet), 30)
        self.link = tls_for(token, ssl.PROTOCOL_TLS_CLIENT).wrap_socket(plain)
        self.file = self.link.makefile("rb")
        self.send(hello(b"ship", TIED))

    def send(self, frame):
        send(self.link, frame)

    def next(self, kind):
        while frame := self.file.read(int.from_bytes(self.file.read(4), "little")):
            if frame[0] & 63 == kind:
                return Reader(frame, 1)
        raise ConnectionError("closed")

    def close(self):
        self.file.close(), self.link.close()


class RangeEncoder:
    """As src/transfer/pack/range_coder.h."""

    def __init__(self):
        self.low, self.range, self.words = 0, 2**64 - 1, 2

    def slots(self, first, count, total):
        unit = self.range // total
        self.low, self.range = self.low + first * unit, count * unit
        if self.range >> 32 == 0:
            self.low, self.range, self.words = self.low << 32, self.range << 32, self.words + 1

    def uniform(self, value, most):
        while most >= 1 << 24:
            self.slots(value & 0xFFFFF, 1, 1 << 20)
            value, most = value >> 20, most >> 20
        if most:
            self.slots(value, 1, most + 1)

    def number(self, *values):
        for value in values:
            order = value.bit_length().bit_length()
            for i in range(order + 1):
                self.uniform(int(i < order), 1)
            for each in value.bit_length(), value:
                below_top_bit = (1 << each.bit_length()) - 1 >> 1
                self.uniform(each & below_top_bit, below_top_bit)

    def numbers(self, values):
        """A histogram of one bin."""
        if values:
            self.number(0, 1)
            self.uniform(len(values) - 1, len(values) - 1)
            self.number(0, max(values))
            for value in values:
                self.uniform(value, max(values))

    def finish(self):
        return b"".join(
            struct.pack("<I", self.low >> 32 * i & 0xFFFFFFFF) for i in reversed(range(self.words))
        )


def packed_body(target, pages, ops, numbers, rows, page_counts=(), cell_counts=(), bounds=b""):
    """An exact-base body of one small chunk. Each row is a stamp, a key and a value."""
    out, seen, recent, text = RangeEncoder(), {}, (0, 0), bounds
    out.number(len(ops))
    for op in ops:
        widths = seen.setdefault(recent, [1] * 20)
        out.slots(sum(widths[:op]), widths[op], sum(widths))
        widths[op] += 64
        recent = recent[1], op
    for section in page_counts, cell_counts, numbers, ():
        out.number(len(section))
        out.numbers(section)
    # Each row is a table of its own.
    out.number(len(bounds), len(rows), len(rows) - 1, 0)
    if len(rows) > 1:
        out.number(0)
        out.numbers(range(1, len(rows)))
    for stamp, key, value in rows:
        out.number(stamp, 0, len(key), 0, len(value))
        text += key + value
    zstd = b"\x28\xb5\x2f\xfd\xa0" + struct.pack("<I", len(text)) + (len(text) << 3 | 1).to_bytes(3, "little")
    return b"\3\3" + number(pages) + number(target) + sized(out.finish()) + zstd + text


def split_step(frame):
    """Returns all before a Step's chunks, its target's version, and the chunks."""
    reader = Reader(frame, 1)
    reader.number(), reader.number()
    target = version_of(reader.take(HEADER_BYTES))
    return frame[: reader.at], target, [reader.take(reader.number()) for _ in range(reader.number())]


def join_step(head, chunks):
    return head + number(len(chunks)) + b"".join(map(sized, chunks))
