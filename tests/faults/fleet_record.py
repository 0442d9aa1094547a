"""A writer, readers of every node, and a checker that judges their record against a model."""
import bisect
import collections
import hashlib
import os
import pickle
import random
import re
import selectors
import socket
import time
from rig import Client, Err, encode

VOYAGES, KEYS, WRITES = 100, int(os.environ.get("KEYS", 80)), int(os.environ.get("WRITES", 1))
now = time.monotonic


def digest(data):
    return hashlib.blake2b(data, digest_size=8).digest()


def voyage(n):
    return (b"v/%03d/" % n, b"v/%03d0" % n)


PORTS = (b"ports/", b"ports0")
INFO = re.compile(
    rb"\n(state|version|lag_ms|source|depth|snapshots_applied|transfers_refused|processor_ms):([^\r\n]*)"
)


def load(path):
    with open(path, "rb") as file:
        while True:
            try:
                yield pickle.load(file)
            except (EOFError, pickle.UnpicklingError):
                return


def operations(rand, serial):
    def key():
        return b"v/%03d/%03d" % (rand.randrange(VOYAGES), rand.randrange(KEYS))

    def value():
        return (
            b"%d:" % serial
            + rand.randbytes(3000 if rand.random() < 0.004 else rand.randrange(5, 50)).hex().encode()
        )

    ops, dice = [(b"PUT", key(), value())], rand.random()
    if dice < 0.2:
        ops.append((b"DEL", key()))
    elif dice < 0.21:
        first = key()
        ops.append(
            (b"DELRANGE", first, first[:6] + b"%03d" % min(999, int(first[6:]) + rand.randrange(1, 60)))
        )
    elif dice < 0.24:
        ops.append((b"PUT", b"ports/%02d" % rand.randrange(40), value()))
    elif dice < 0.5:
        ops.append((b"PUT", key(), value()))
    return ops


def write(ports, path, rate, stop):
    """Each commit is resent under its ID until it has a version."""
    rand, out, client, since, serial = random.Random(), open(path, "wb", 0), None, 1, 0
    port = ports[0]
    while not stop.value:
        serial, silent = serial + 1, None
        ops = [op for _ in range(3 * KEYS if serial <= 30 else WRITES) for op in operations(rand, serial)]
        sent = now()
        while True:
            try:
                client = client or Client(port, 1.5)
                reply = client(
                    "COMMIT", "ID", f"w{serial}", "SINCE", since, *[word for op in ops for word in op]
                )
            except OSError:
                reply, silent = None, port
            if isinstance(reply, int):
                break
            assert not (isinstance(reply, Err) and reply.startswith(("UNKNOWN", "IDREUSED"))), reply
            client, port = None, rand.choice(
                [each for each in ports if each != silent or rand.random() < 0.01]
            )
            time.sleep(0.03)
        since = reply
        pickle.dump((reply, sent, now(), ops), out)
        time.sleep(max(0, sent + 1 / rate.value - now()))


Read = collections.namedtuple("Read", "node sent got ask version restore_id answer info")


def parse(name, sent, ask, data):
    cut = data.rindex(b"$", 0, data.rindex(b"# Tidemark"))
    info = {k.decode(): v.decode() for k, v in INFO.findall(data, cut)}
    if data[:1] == b"-":
        return name, sent, now(), ask, None, None, data[1:cut].split()[0].decode(), info
    _, version, restore_id, body = data[:cut].split(b"\r\n", 3)
    return name, sent, now(), ask, int(version[1:]), int(restore_id[1:]), digest(body), info


def request(ask):
    return encode([*ask, "LIMIT", 100000] if ask[0] == "RANGE" else ask) + encode(["INFO"]) + encode(["PING"])


def read_once(name, port, ask):
    sent, data = now(), bytearray()
    with socket.create_connection(("127.0.0.1", port), 20) as link:
        link.sendall(request(ask))
        while not data.endswith(b"+PONG\r\n"):
            data += (more := link.recv(1 << 20))
            if not more:
                raise ConnectionError
    return parse(name, sent, ask, bytes(data))


def read(nodes, path, interval, stop):
    """One request at a time to each of `nodes`, which are (name, port, ranges)."""
    rand, out, selector = random.Random(), open(path, "wb"), selectors.DefaultSelector()
    peers = [
        dict(name=n, port=p, ranges=r, link=None, ask=None, due=now() + rand.random() * interval)
        for n, p, r in nodes
    ]

    def drop(peer):
        selector.unregister(peer["link"])
        peer["link"].close()
        peer.update(link=None, ask=None)

    while not stop.value:
        time.sleep(0.02)
        for key, _ in selector.select(0):
            peer = key.data
            try:
                more = peer["link"].recv(1 << 18)
            except OSError:
                more = b""
            if not more or not peer["ask"]:
                drop(peer)
                continue
            peer["data"] += more
            if peer["data"].endswith(b"+PONG\r\n"):
                pickle.dump(parse(peer["name"], peer["sent"], peer["ask"], peer["data"]), out)
                peer["ask"] = None
        moment = now()
        for peer in peers:
            if peer["due"] > moment or peer["ask"]:
                continue
            peer["due"] = moment + interval * rand.uniform(0.7, 1.3)
            if not peer["link"]:
                link = socket.socket()
                link.setblocking(False)
                link.connect_ex(("127.0.0.1", peer["port"]))
                peer["link"] = link
                selector.register(link, selectors.EVENT_READ, peer)
            ask = ("RANGE", *rand.choice(peer["ranges"]))
            if rand.random() < 0.25:
                whole = [start for start, _ in peer["ranges"] if len(start) == 6 and start[:2] == b"v/"]
                ask = ("READ", *[rand.choice(whole) + b"%03d" % rand.randrange(KEYS) for _ in range(8)])
            peer.update(ask=ask, sent=now(), data=b"")
            try:
                peer["link"].send(request(ask))
            except OSError:
                drop(peer)
        out.flush()


def judge(commits, reads):
    """Returns the wrong reads, the steps backward, and the number of records compared."""

    def bulk(word):
        return b"$-1\r\n" if word is None else b"$%d\r\n%b\r\n" % (len(word), word)

    answered = [each for each in reads if each.version is not None]
    # A skip ends in an empty version, just before the next commit's.
    versions = [1] + [commit[0] for commit in commits]
    known = {*versions, *(later - 1 for earlier, later in zip(versions, versions[1:]) if later > earlier + 2)}
    assert all(a[0] < b[0] for a, b in zip(commits, commits[1:])), "the versions of commits went back"
    state, keys, waiting, cache, wrong, records = {}, [], collections.deque(commits), {}, [], 0
    for each in sorted(answered, key=lambda each: each.version):
        while waiting and waiting[0][0] <= each.version:
            cache.clear()
            for op in waiting.popleft()[3]:
                if op[0] == b"PUT":
                    if op[1] not in state:
                        bisect.insort(keys, op[1])
                    state[op[1]] = op[2], bulk(op[1]) + bulk(op[2])
                    continue
                low, high = bisect.bisect_left(keys, op[1]), bisect.bisect_left(
                    keys, op[2] if op[0] == b"DELRANGE" else op[1] + b"\0"
                )
                for key in keys[low:high]:
                    del state[key]
                del keys[low:high]
        if each.ask not in cache:
            if each.ask[0] == "READ":
                some = each.ask[1:]
                body = b"*%d\r\n" % len(some) + b"".join(bulk(state.get(key, [None])[0]) for key in some)
            else:
                some = keys[
                    bisect.bisect_left(keys, each.ask[1]) : bisect.bisect_left(keys, each.ask[2] or b"\xff")
                ]
                body = b"*%d\r\n" % (2 * len(some)) + b"".join([state[key][1] for key in some]) + b":0\r\n"
            cache[each.ask] = digest(body), len(some)
        records += cache[each.ask][1]
        if each.version not in known or cache[each.ask][0] != each.answer:
            wrong.append(each)
    last, ids, back = {}, collections.defaultdict(set), []
    for each in sorted(answered, key=lambda each: each.sent):
        if before := last.get(each.node):
            if (
                each.version < before.version
                if each.restore_id == before.restore_id
                else each.restore_id in ids[each.node]
            ):
                back.append((before, each))
        last[each.node] = each
        ids[each.node].add(each.restore_id)
    return wrong, back, records
