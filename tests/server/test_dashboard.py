"""Each query of the Grafana dashboard, on a Prometheus that scrapes two regions."""

import json
import subprocess
import urllib.parse
import urllib.request

from harness import ROOT, free_address, wait_until

PANELS = json.loads((ROOT / "examples" / "grafana" / "regions.json").read_text())["panels"]


def values_of(address, title):
    [panel] = (panel for panel in PANELS if panel["title"] == title)
    query = panel["targets"][0]["expr"].replace("$region", ".*").replace("$__rate_interval", "1m")
    url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as reply:
            return [float(series["value"][1]) for series in json.load(reply)["data"]["result"]]
    except OSError:
        return []


def test_every_panel_has_figures_and_a_lost_primary_shows(lab):
    primaries = {name: lab.primary(name=name, http=True) for name in ("north", "south")}
    for primary in primaries.values():
        lab.follower(primary)
    targets = [
        {"targets": [node.http_address], "labels": {"region": name}} for name, node in primaries.items()
    ]
    job = {"job_name": "tidemark", "scrape_interval": "1s", "static_configs": targets}
    (lab.directory / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    address = free_address()
    prometheus = subprocess.Popen(
        [
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            f"--web.listen-address={address}",
        ],
        cwd=lab.directory,
    )
    try:
        wait_until(lambda: values_of(address, "In step") == [2])
        for panel in PANELS:
            wait_until(lambda: values_of(address, panel["title"]), panel["title"])
        assert values_of(address, "Regions without a primary") == [0]
        primaries["south"].stop()
        wait_until(lambda: values_of(address, "Regions without a primary") == [1])
    finally:
        prometheus.kill()
        prometheus.wait()
