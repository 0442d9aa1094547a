"""A token is revoked. Its holder then opens 100 fleet links to the primary (of the 2,048 allowed), and on
each sends all but the last byte of one 19 MiB message. The primary, with --cache-mb 16, must cut a revoked
token's links, and stay within its memory. CONTROL=1 does the same with a token of another database.
"""
import os
import re
import socket
import ssl
import time

from rig import TMP, Node, finish

LINKS, SIZE = 100, 19 << 20
primary = Node("primary").init().primary("--cache-mb", 16)
token = primary.call("TOKEN", "ISSUE", "stolen").decode()
assert primary.call("TOKEN", "REVOKE", "stolen") == b"OK"
if os.environ.get("CONTROL"):
    token = open(Node("other").init().dir + "/join.token").read()
certificate, _, key = re.findall(r"-----BEGIN.*?-----END[^\n]*\n", token, re.S)
open(f"{TMP}/stolen.pem", "w").write(certificate + key)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
tls.load_cert_chain(f"{TMP}/stolen.pem")
before, links = primary.rss_mb(), []
for turn in range(LINKS):
    tls.set_alpn_protocols([f"tidemark/{(2, 3, 5, 6)[turn % 4]}"])
    try:
        link = tls.wrap_socket(socket.create_connection(("127.0.0.1", primary.fleet), 10))
        link.sendall(SIZE.to_bytes(4, "little") + bytes(SIZE - 1))
        links.append(link)
    except OSError:
        pass
time.sleep(1)
grown = primary.rss_mb("VmHWM") - before
finish(
    grown <= 256, f"the primary kept {len(links)} links of a token that it refuses, and grew by {grown} MB"
)
