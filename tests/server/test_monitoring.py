"""Metrics and alert rules, checked by Prometheus's own tool."""

import re
import ssl

from harness import ROOT, run_program, wait_until
from harness.wire import fetch

RULES = ROOT / "examples" / "prometheus" / "alerts.yml"
ODD_NAME = 'ship "Ærø"\\ a=1,b'


def test_metrics_pass_promtool_and_are_documented(lab):
    primary = lab.primary(http=True)
    follower = lab.follower(primary, name=ODD_NAME, http=True)
    member = lab.group(size=2).primary()
    follower.wait_version(primary.put({"a": "1"}))
    wait_until(lambda: fetch(primary, "/v1/status").json["fleet"])
    assert fetch(primary, "/v1/status").json["fleet"][0]["name"] == ODD_NAME

    archiver = lab.archiver(primary)
    texts = [fetch(node, "/metrics").body.decode() for node in (primary, follower, member, archiver)]
    cert, key = lab.certificate("hq")
    secure = lab.primary("--tls-cert", cert, "--tls-key", key, name="secure", http=True)
    texts.append(fetch(secure, "/metrics", tls=ssl.create_default_context(cafile=cert)).body.decode())
    for text in texts:
        run_program("promtool", "check", "metrics", input=text.encode())
    assert 'tidemark_fleet_follower_lag_seconds{follower="ship \\"Ærø\\"\\\\ a=1,b"' in texts[0]
    assert "\ntidemark_commit_duration_seconds_count 1\n" in texts[0]
    assert f"\ntidemark_version {primary.version()}\n" in texts[1]

    offered = set(re.findall(r"# TYPE (\w+)", texts[0] + texts[2] + texts[3] + texts[-1]))
    assert set(re.findall(r"tidemark_\w+", RULES.read_text())) <= offered
    assert set(re.findall(r"`(tidemark_\w+)", (ROOT / "docs" / "monitoring.md").read_text())) == offered


def test_alert_rules_fire_when_they_should():
    run_program("promtool", "check", "rules", RULES)
    run_program("promtool", "test", "rules", ROOT / "tests" / "server" / "alerts_test.yml")
