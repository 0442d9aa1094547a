"""A group of three with etcd feeds 300 relays, 400 whole ships and 300 ships with slices.

300 ships leave one by one: cut off, killed, stopped, or put back from a copy or a backup. They return
together, and 1.5 s later the primary and a tenth of the relays are frozen (LOSS=kill: killed). Those are
restarted later. Every read on every node must be the model's state at the version that it reports, no version
may go back, and all must reach the last version. SCALE=0.1 runs a tenth of the nodes.
CONTROL=1 loses no primary or relay. PLANT=1 plants two faults, which must be found.
"""
import collections
import multiprocessing as mp
import os
import pickle
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

os.environ["TIDEMARK_PORTS"] = "20000-26000"
import fleet_record as record
import rig
from group_rig import Group, command
from rig import TMP, Node

rig.show_logs = lambda: None


def setting(name, default):
    return type(default)(os.environ.get(name, default))


SCALE, CONTROL, RESTART, HOLD = (
    setting("SCALE", 1.0),
    setting("CONTROL", 0),
    setting("RESTART", 45),
    setting("HOLD", 105),
)
PLANT, shell = setting("PLANT", 0), lambda line: subprocess.run(line, shell=True, check=True)
OUT, now, rand = setting("RECORD", TMP), record.now, random.Random()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20g", "tmpfs", TMP], check=True)
os.makedirs(OUT, exist_ok=True)
cores = sorted(os.sched_getaffinity(0))
OWN, SHORE = setting("OWN_CORES", 2), setting("RELAY_CORES", 0)
os.sched_setaffinity(0, cores[:OWN])
began, marks = now(), {}


def mark(what):
    marks[what] = now()
    print(f"{now() - began:6.1f} {what}", flush=True)
    pickle.dump(
        (marks, {n.addr: n.name for n in rig.NODES}, {n.name: getattr(n, "fate", "") for n in rig.NODES}),
        open(f"{OUT}/marks", "wb"),
    )


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


seal = setting("SEAL", "500ms")
group = Group(3, options=("--cache-mb", 256, *(["--seal-interval", seal] if seal else [])))


def nodes(kind, count):
    return [Node(f"{kind}{n}") for n in range(int(count * SCALE))]


relays, ships, sliced = nodes("relay", 300), nodes("ship", 400), nodes("sea", 300)
followers = relays + ships + sliced
everything = [record.PORTS] + [record.voyage(n) for n in range(record.VOYAGES)]
for number, node in enumerate(group.members + followers):
    node.ranges, node.token, node.gid = everything, f"{TMP}/join.token", 30000 + number
    if node in followers:
        node.relays = node in relays
        theirs = (
            cores[OWN:] if not SHORE else cores[OWN : OWN + SHORE] if node.relays else cores[OWN + SHORE :]
        )
        node.program = [
            "taskset",
            "-c",
            ",".join(map(str, theirs or cores)),
            "setpriv",
            f"--regid={node.gid}",
            "--clear-groups",
            rig.BIN,
        ]
nft(
    "table ip sea { set cut { type mark; }; set fleet { type inet_service; elements = {%s}; }\n"
    "chain out { type filter hook output priority 0; tcp dport @fleet meta mark set meta skgid map {%s}; }\n"
    "chain in { type filter hook input priority 0; meta mark @cut drop; }\n}"
    % (
        ",".join(str(n.fleet) for n in group.members + relays),
        ",".join(f"{n.gid}:{n.gid}".replace(":", " : ") for n in ships + sliced),
    )
)


def define(node, ranges):
    words = [word for start, end in ranges for word in ("--range", start.decode(), end.decode())]
    code, text = command("slice", "set", node.name, *words, "--address", f"127.0.0.1:{leader.port}")
    assert code == 0, text


def give_slice(node):
    odd = rand.randrange(record.VOYAGES - 2)
    node.ranges = [
        record.PORTS,
        *rand.sample(everything[1:], 2),
        (b"v/%03d/%03d" % (odd, rand.randrange(80)), b"v/%03d/%03d" % (odd + 1, rand.randrange(80))),
    ]
    node.token = f"{TMP}/{node.name}.token"
    define(node, node.ranges)
    assert (
        command(
            "token",
            "issue",
            node.name,
            "--slice",
            node.name,
            "-o",
            node.token,
            "--address",
            f"127.0.0.1:{leader.port}",
        )[0]
        == 0
    )


if PLANT:
    shell(f"cd {TMP} && mkdir volume && truncate -s 400M image && mkfs.ext4 -q image && mount image volume")
    ships[0].dir, ships[0].state = f"{TMP}/volume/data", f"{TMP}/volume/state"
leader, pool = group.primary(), ThreadPoolExecutor(4)
list(pool.map(give_slice, sliced))
rate, stop_writer, stop_readers = mp.RawValue("d", setting("RATE", 20.0)), mp.RawValue("b"), mp.RawValue("b")
writer = mp.Process(
    target=record.write,
    args=([m.port for m in group.members], f"{OUT}/commits", rate, stop_writer),
    daemon=True,
)
reader = mp.Process(
    target=record.read,
    daemon=True,
    args=(
        [(n.name, n.port, n.ranges) for n in group.members + followers],
        f"{OUT}/reads",
        max(0.1, SCALE),
        stop_readers,
    ),
)
writer.start(), reader.start()
time.sleep(2)
mark("seed")
for node in followers:
    pace = ["--pace", rand.choice(["1s", "2s"])] if node in sliced and rand.random() < 0.7 else []
    pace += (
        ["--max-rate", setting("SHIP_RATE", "")] if setting("SHIP_RATE", "") and node in ships[::2] else []
    )
    node.args = [
        "follower",
        "--primary",
        group.addrs,
        "--token-file",
        node.token,
        "--cache-mb",
        16 if node.relays else rand.choice([2, 8]),
        "--network-threads",
        1,
        *pace,
    ]
    node.start(0)
    time.sleep(0.03)
time.sleep(5)
mark("steady")
away = rand.sample(ships, int(150 * SCALE)) + rand.sample(sliced, int(150 * SCALE))
rand.shuffle(away)
for number, node in enumerate(away):
    node.fate = ["cut", "killed", "cut", "copy", "cut", "stopped", "cut", "backup", "cut", "cut"][number % 10]
    if node.fate == "copy":
        node.kill()
        shutil.copytree(node.dir, node.dir + ".old")
        node.start(0)
    elif node.fate == "backup":
        assert rig.until(
            lambda: command("backup", f"127.0.0.1:{node.port}", node.dir + ".backup")[0] == 0, 60, 1
        )
time.sleep(8)
mark("leave")
for number, node in enumerate(away):
    time.sleep(max(0, marks["leave"] + 20 * number / len(away) - now()))
    if node.fate == "cut":
        nft("add element ip sea cut { %d }" % node.gid)
    else:
        node.kill(signal.SIGTERM if node.fate == "stopped" else signal.SIGKILL)
    if node.fate == "copy":
        shutil.rmtree(node.dir)
        shutil.copytree(node.dir + ".old", node.dir)
    elif node.fate == "backup":
        code, text = node.tool("restore", "--from", node.dir + ".backup")
        assert code == 0, text
    if node in sliced and number % 3 == 0:
        node.ranges = node.ranges + [rand.choice(everything)]
        define(node, node.ranges)
mark("away")
time.sleep(setting("AWAY", 15))
lost = [] if CONTROL else [group.primary(), *rand.sample(relays, len(relays) // 10)]
mark("return")
starting = pool.map(lambda node: node.fate == "cut" or node.start(0), away)
nft("flush set ip sea cut")
time.sleep(max(0, marks["return"] + setting("LOSE_AFTER", 1.5) - now()))
for node in lost:
    node.fate = "lost"
    node.proc.send_signal(signal.SIGKILL if setting("LOSS", "") == "kill" else signal.SIGSTOP)
mark("loss")
list(starting)
time.sleep(max(0, marks["return"] + RESTART - now()))
mark("restart")
for node in lost:
    node.kill()
    node.start(0)
time.sleep(max(0, marks["return"] + HOLD - now()))
mark("end")
assert writer.is_alive() and reader.is_alive()
if PLANT:
    # A ship's volume is rolled back with its witness while it has no link. The model misses a record for 4 s.
    node = ships[0]
    node.stop()
    shell(f"umount {TMP}/volume && cp {TMP}/image {TMP}/old && mount {TMP}/image {TMP}/volume")
    node.start()
    assert isinstance(group.primary().call("COMMIT", "PUT", "ports/planted", "x"), int)
    time.sleep(4)
    assert isinstance(group.primary().call("COMMIT", "DEL", "ports/planted"), int)
    nft("add element ip sea cut { %d }" % node.gid)
    node.kill()
    shell(f"umount {TMP}/volume && cp {TMP}/old {TMP}/image && mount {TMP}/image {TMP}/volume")
    node.start()
    time.sleep(5)
    nft("flush set ip sea cut")
stop_writer.value = 1
writer.join()
commits = list(record.load(f"{OUT}/commits"))
deadline = now() + 60
dead = [n.name for n in group.members + followers if n.proc.poll() is not None and not hasattr(n, "plant")]
living = [n for n in group.members + followers if n.proc.poll() is None]
behind = [n.name for n in living if not n.reaches(commits[-1][0], deadline - now())]
stop_readers.value = 1
reader.join()
with open(f"{OUT}/reads", "ab") as out:
    for node in living:
        for bounds in node.ranges if node in sliced else [(b"", b"")]:
            last = record.read_once(node.name, node.port, ("RANGE", *bounds))
            behind += [node.name] * (last[4] != commits[-1][0])
            pickle.dump(last, out)
roots = {n.status()["root_hash"] for n in living if n not in sliced}
leaks = [n.name for n in sliced if n in living and not str(n.call("RANGE", "", "")).startswith("OUTSIDE")]
print(
    "memory", sum(n.rss_mb("RssAnon") for n in living), "MB; files", shutil.disk_usage(TMP).used >> 20, "MB"
)
mark("scanned")
for node in living:
    node.proc.kill()
if OUT != TMP:
    subprocess.run(f"cp {TMP}/*.log {OUT}", shell=True)
reads = [record.Read(*each) for each in record.load(f"{OUT}/reads")]
wrong, back, records = record.judge(commits, reads)
print(
    *wrong[:3],
    *back[:3],
    collections.Counter(each.answer for each in reads if each.version is None),
    sep="\n",
)

rig.finish(
    not (wrong or back or dead or behind or leaks) and len(roots) == 1,
    f"{len(living)} nodes, {len(commits)} commits,"
    f" {sum(each.version is not None for each in reads)} reads of {records} records: {len(wrong)} wrong,"
    f" {len(back)} went back, {len(roots)} roots, dead {dead}, behind {sorted(set(behind))}, leaking {leaks}",
)
