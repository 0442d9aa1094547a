"""Runs the operator's commands, and makes and reads simple records."""
import datetime
import glob
import os
import subprocess
import time

from rig import BIN, TMP, Err, Node, free_port, until

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]


def run(*words, before=(), **settings):
    """The exit code, and all that the command said."""
    words = list(map(str, words))
    done = subprocess.run(
        [*before, BIN, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **settings
    )
    said = done.stdout.strip().replace(TMP + "/", "")
    print(f"$ tidemark {' '.join(words)}\n{said[-1000:]}\n[exit {done.returncode}]".replace(TMP + "/", ""))
    return done.returncode, said


def do(*words, **settings):
    code, said = run(*words, **settings)
    assert code == 0, said
    return said


def at(node):
    return f"127.0.0.1:{node.port}"


def nowhere():
    return f"127.0.0.1:{free_port()}"


def clock(offset):
    """The words before a command whose wall clock is off, such as by -1h."""
    return [
        "env",
        f"LD_PRELOAD={FAKETIME}",
        f"FAKETIME={offset}",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "NO_FAKE_STAT=1",
    ]


def hurried(times):
    """The environment of a program whose clocks all run that many times as fast."""
    return {"LD_PRELOAD": FAKETIME, "FAKETIME": f"+0 x{times}"}


def background(name, *words, before=(), **environment):
    """Starts a command. The result has its `proc` and its `log`, and is ended with the script."""
    process = Node(name)
    with open(process.log, "ab") as log:
        process.proc = subprocess.Popen(
            [*before, BIN, *map(str, words)], stdout=log, stderr=log, env=os.environ | environment
        )
    return process


def start(*words, **environment):
    return background(words[0], *words, **environment)


def now():
    """In RFC 3339, with a moment's pause on either side."""
    time.sleep(0.05)
    text = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    time.sleep(0.05)
    return text


def commit(node, *words, seconds=30):
    """Tries until the node takes it, so give only what may apply twice."""
    version = until(lambda: isinstance(reply := node.call("COMMIT", *words), int) and reply, seconds)
    assert version, node.call("COMMIT", *words)
    return version


def value(node, key):
    """The key's value, None, or the error."""
    reply = node.call("READ", key, timeout=10)
    return reply if isinstance(reply, Err) else reply[2][0]


def set_all(node, prefix, count, value):
    return commit(node, *[word for n in range(count) for word in ("PUT", f"{prefix}{n:04}", value)])


def add_scans(node, megabytes):
    for n in range(megabytes):
        assert isinstance(node.call("COMMIT", "PUT", f"scan/{n:04}", os.urandom(1 << 20)), int)


def records(node, start="", end=""):
    words = until(lambda: isinstance(r := node.call("RANGE", start, end, "LIMIT", 100000), list) and r, 30)[2]
    return {key.decode(): value.decode(errors="replace") for key, value in zip(words[::2], words[1::2])}


def values(node, prefix):
    return list(records(node, prefix, prefix[:-1] + "0").values())
