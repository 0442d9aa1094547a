"""The parts of the fleet's protocol that a script needs to act as a relay."""
import re
import socket
import ssl
import struct

from harness.encoding import crc32c, varint as number
from rig import TMP


def progress(follower, held=bytes(16)):
    fields = struct.pack("<BQ16sQB", 1, follower, held, 0, 1 if any(held) else 0)
    return fields + struct.pack("<I", crc32c(fields))


def report(follower, name, token=b"", address=b""):
    texts = b"".join(number(len(text)) + text for text in (name, token, b"", address))
    return texts + bytes([3]) + bytes(17) + progress(follower) + number(1) + bytes(20)


def hello(name, approach=0):
    """Of follower 1, which asks for nothing."""
    return b"\0\1\1" + report(1, name) + number(approach) + bytes(18)


def reports(each):
    """A Report frame, with no date."""
    each = list(each)
    return b"\7" + number(len(each)) + b"".join(each) + b"\0"


def send(link, frame):
    link.sendall(len(frame).to_bytes(4, "little") + frame)


def call_as_relay(primary, name):
    """Issues a token of that name, and returns a link on which follower 1 has said Hello with it."""
    token = primary.call("TOKEN", "ISSUE", name).decode()
    certificate, _, key = re.findall(r"-----BEGIN.*?-----END[^\n]*\n", token, re.S)
    with open(f"{TMP}/{name}.pem", "w") as file:
        file.write(certificate + key)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(f"{TMP}/{name}.pem")
    tls.set_alpn_protocols(["tidemark/5"])
    link = tls.wrap_socket(socket.create_connection(("127.0.0.1", primary.fleet), 30))
    send(link, hello(name.encode()))
    return link
