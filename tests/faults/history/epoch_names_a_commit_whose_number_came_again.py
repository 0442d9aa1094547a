"""A primary is restored while its heir is away, acknowledges a commit, and is lost. The heir is promoted with
a clock from just before that commit, and comes to use its number. Asked with the commit's epoch, it must say
ABANDONED, and must still confirm the commits that it has. CONTROL=1 leaves the clock right.
"""
import urllib.error
import urllib.request

from faults import CONTROL, promote, read
from rig import Client, Node, finish
from rival_rig import stopped_at


def commit(node, count=1):
    client = Client(node.port)
    assert client("LASTCOMMIT") is None
    for _ in range(count):
        client.send("SET", "k", "v")
    client.send("LASTCOMMIT")
    return [client.reply() for _ in range(count + 1)][-1]


def http(path, body=None):
    request = urllib.request.Request(f"http://{web}/v1/{path}", body, {"Content-Type": "application/json"})
    try:
        return urllib.request.urlopen(request, timeout=30)
    except urllib.error.HTTPError as error:
        return error


def fate(version, epoch):
    reply = heir.call("WAITVERSION", version, 0, epoch)
    by_http = http(f"keys/k?min_version={version}&epoch={epoch.decode()}&timeout_ms=0")
    word = "kept" if isinstance(reply, list) else reply.split()[0]
    assert by_http.status == 200 if word == "kept" else word in by_http.read().decode()
    return word


old = Node("old").init().primary()
heir = Node("heir").follower(old.addr)
kept = commit(old)
assert heir.reaches(kept[0], 20)
heir.stop(), old.stop()
assert old.tool("restore", "--patience", "1s")[0] == 0
read(old.start(), "k", 20)
lost = commit(old)
old.kill()

heir.program, web = [] if CONTROL else stopped_at(lost[0] - 2000), f"127.0.0.1:{old.port}"
assert promote(heir)[0] == 0
heir.program = [] if CONTROL else stopped_at(lost[0] - 1000)
read(heir.primary("--http", web), "k", 20)
while_below = fate(*lost)
last = commit(heir, 3000)
assert last[0] > lost[0], (last, lost)
posted = http("commit", b'{"operations":[{"op":"put","key":"k","value":"w"}]}').headers
posted = int(posted["Tidemark-Version"]), posted["Tidemark-Epoch"].encode()
fates = [while_below, *(fate(*each) for each in (lost, kept, last, posted, (last[0], b"12")))]
finish(fates == ["ABANDONED"] * 2 + ["kept"] * 3 + ["ERR"], f"the heir says {fates}")
