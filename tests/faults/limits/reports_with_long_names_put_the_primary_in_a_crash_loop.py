"""A holder of an ordinary follower's token acts as a relay on the documented wire format, and reports 14,000
followers (16,384 are allowed) whose name, token and address have the 512 bytes that are allowed. A token may
misstate status, but nothing more. It then leaves, and its token is revoked. The primary must stay up and feed
a new follower, also after restarts. CONTROL=1 reports as many followers with names of 20 bytes.
"""
import json
import os
import re
import socket
import ssl
import struct
import time

from rig import TMP, Node, finish, until

COUNT, LENGTH = 14000, 20 if os.environ.get("CONTROL") else 512


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def number(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + number(n >> 7)


def report(follower, name, token=b"", address=b""):
    progress = struct.pack("<BQQQQB", 1, follower, 0, 0, 0, 0)
    texts = b"".join(number(len(text)) + text for text in (name, token, b"", address))
    return (
        texts + bytes([3]) + bytes(10) + progress + struct.pack("<I", crc32c(progress)) + number(1) + bytes(4)
    )


primary = Node("primary").init().primary()
version = primary.call("COMMIT", "PUT", "a", "1")
certificate, _, key = re.findall(
    r"-----BEGIN.*?-----END[^\n]*\n", primary.call("TOKEN", "ISSUE", "ship").decode(), re.S
)
open(f"{TMP}/ship.pem", "w").write(certificate + key)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
tls.load_cert_chain(f"{TMP}/ship.pem")
frames = [b"\0\1\1" + report(1, b"ship") + bytes(11)]  # Hello
for first in range(2, COUNT + 2, 2000):  # Reports
    frames.append(
        b"\7"
        + number(2000)
        + b"".join(
            report(i, b"%d" % i + b"n" * (LENGTH - 5), b"t" * LENGTH, b"a" * (LENGTH - 5) + b":7380")
            for i in range(first, first + 2000)
        )
    )
link = tls.wrap_socket(socket.create_connection(("127.0.0.1", primary.fleet), 30))
for frame in frames:
    link.sendall(len(frame).to_bytes(4, "little") + frame)
until(lambda: len(json.loads(primary.call("STATUS", "FLEET"))["fleet"]) > COUNT, 30, 1)
time.sleep(3)
link.close()
print("revoke:", primary.call("TOKEN", "REVOKE", "ship"))
follower, deaths = Node("depot").follower(primary.addr), []
for _ in range(3):
    if not until(lambda: primary.proc.poll() is not None, 10):
        break
    deaths.append(primary.proc.returncode)
    print(primary.tail(1))
    primary.start()
fed = bool(follower.reaches(version, 5))
finish(
    not deaths and fed,
    f"the primary died {len(deaths)} times in a row {deaths}; an honest new follower was fed: {fed}",
)
