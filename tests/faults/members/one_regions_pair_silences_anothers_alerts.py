"""One Prometheus scrapes two regions, with the label `region` and the ready-made rules, as docs/monitoring.md
says. Each region is a pair, and both groups have one name, which nothing forbids or warns of. The link
between the members of one fails, so it takes no commits.

A critical alert on that group must become pending or fire.
CONTROL=1 gives the groups different names.
"""
import atexit
import json
import os
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

from faults import CONTROL
from group_rig import Pair
from rig import TMP, Node, finish, free_port, until

PROMETHEUS = shutil.which("prometheus") or "build/prometheus/usr/bin/prometheus"


class ScrapedPair(Pair):
    def enlist(self, node, *more, **how):
        node.http = f"127.0.0.1:{free_port()}"
        return super().enlist(node, "--http", node.http, *more, **how)


pairs = {}
for region in "north", "south":
    nodes = [Node(f"{region}1").init(), Node(f"{region}2")]
    pairs[region] = ScrapedPair(name=region if CONTROL else "freight", nodes=nodes, round_trip=0)
targets = [
    {"targets": [member.http for member in pair.members], "labels": {"region": region}}
    for region, pair in pairs.items()
]
config = {
    "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
    "rule_files": [os.path.abspath("examples/prometheus/alerts.yml")],
    "scrape_configs": [{"job_name": "tidemark", "static_configs": targets}],
}
Path(f"{TMP}/prometheus.yml").write_text(json.dumps(config))
address = f"127.0.0.1:{free_port()}"
options = [
    f"--config.file={TMP}/prometheus.yml",
    f"--storage.tsdb.path={TMP}/tsdb",
    f"--web.listen-address={address}",
]
atexit.register(subprocess.Popen([PROMETHEUS, *options], stderr=subprocess.DEVNULL).kill)


def ask(path):
    try:
        return json.load(urllib.request.urlopen(f"http://{address}/api/v1/{path}"))["data"]
    except OSError:
        return {}


def critical():
    labels = [alert["labels"] for alert in ask("alerts").get("alerts", [])]
    return sorted({each["alertname"] for each in labels if each["severity"] == "critical"})


assert until(lambda: len(ask("query?query=tidemark_group_primary").get("result", [])) == 4, 60, 0.5)
south = pairs["south"]
primary = south.primary()
south.wiring.cut()
time.sleep(3)
fired = until(critical, 75, 1)
answer = primary.call("COMMIT", "PUT", "k", "v")
assert not isinstance(answer, int)
finish(fired, f"south answers commits with {answer.split()[0]}, and the critical alerts are {fired}")
