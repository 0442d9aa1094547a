"""primary -> faulty source -> relay -> depot -> ship. The faulty source holds an ordinary token and passes
frames on, but once sends a NewLineage just within the limit of 20 MiB, and a Step with a wrong base. A bad
frame may close only its link: the honest relay must stay up and catch up. CONTROL=1 sends the same with a
lineage of 1 MiB.
"""
import asyncio
import logging
import os
import re
import ssl
import threading
import time

from rig import TMP, Node, finish, free_port

SIZE = 1 << 20 if os.environ.get("CONTROL") else 20 << 20
primary, port, armed = Node("primary").init().primary(), free_port(), []
certificate, _, key = re.findall(r"-----BEGIN.*?-----END[^\n]*\n", open(f"{TMP}/join.token").read(), re.S)
open(f"{TMP}/token.pem", "w").write(certificate + key)
server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
for tls in server, client:
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(f"{TMP}/token.pem")
    tls.set_alpn_protocols(["tidemark/5"])


def number(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + number(n >> 7)


epochs, size = [], 4
while size + 12 <= SIZE:
    epochs.append(b"12345678" + number(len(epochs)) + b"\1")
    size += len(epochs[-1])
lineage = b"\x0d" + number(len(epochs)) + b"".join(epochs)


async def pump(reader, writer):
    try:
        while True:
            frames = [await reader.readexactly(int.from_bytes(await reader.readexactly(4), "little"))]
            if (step := frames[0])[0] & 63 == 14 and armed and armed.pop():
                frames = [lineage, step[:1] + bytes([step[1] ^ 1]) + step[2:]]
            for frame in frames:
                writer.write(len(frame).to_bytes(4, "little") + frame)
    except (OSError, EOFError):
        writer.close()


async def link(reader, writer):
    above = await asyncio.open_connection("127.0.0.1", primary.fleet, ssl=client)
    await asyncio.gather(pump(reader, above[1]), pump(above[0], writer))


async def serve():
    await (await asyncio.start_server(link, "127.0.0.1", port, ssl=server)).serve_forever()


logging.disable()
threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()
source, chain = f"127.0.0.1:{port}", []
for name in ("relay", "depot", "ship"):
    chain.append(Node(name).follower(source, "--source", source))
    source = chain[-1].addr
for i in range(60):
    version = primary.call("COMMIT", "PUT", "a", i)
    if i == 40:
        assert chain[-1].reaches(version, 20)
        armed.append(True)
    time.sleep(0.1)
caught_up = bool(chain[0].reaches(version, 15))
print(chain[0].tail(1))
finish(
    not armed and chain[0].proc.poll() is None and caught_up,
    f"the relay's exit status: {chain[0].proc.poll()}; caught up: {caught_up}",
)
