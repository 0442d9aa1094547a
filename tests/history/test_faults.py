"""Every fault that needs no privilege, once each, on real processes under a light load."""

import shutil

import pytest
from harness import BINARY
from history import driver
from history.checker import check
from history.keyspace import Keyspace

pytestmark = pytest.mark.long

WITH_ONLY_THE_PRIMARY_NAMED = """
    kill kill_all stop pause cut restart_offline storm lost_relay relays_alone crowd tree wipe old_copy
    restore_primary promote
""".split()


@pytest.mark.parametrize(
    "plan",
    [
        driver.Plan(driver.UNPRIVILEGED, seed=1),
        driver.Plan(["kill", "promote", "cut", "promote"], seed=2),
        driver.Plan(WITH_ONLY_THE_PRIMARY_NAMED, seed=3, names_relays=False),
    ],
    ids=["all faults", "two promotions", "only the primary is named"],
)
def test_the_promises_hold_under_faults(tmp_path, plan):
    report = check(driver.run(BINARY, tmp_path, plan))
    assert not report.broken, f"{report}\nThe record and the nodes' logs are in {tmp_path}"
    assert report.checked["values compared"] > 1000 and report.checked["version jumps"] >= 2
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("members", [1, 2])
def test_a_slice_that_changes_keeps_the_promises_under_faults(tmp_path, members):
    faults = "kill kill_all stop pause cut bad_link wipe old_copy restore_primary promote".split()
    if members > 1:
        faults = [name for name in driver.GROUP_UNPRIVILEGED if name not in driver.NEED_ETCD][:6]
    plan = driver.Plan(faults, seed=40, members=members, followers=1, ship=True, gap_s=1)
    report = check(driver.run(BINARY, tmp_path, plan))
    assert not report.broken, f"{report}\nThe record and the nodes' logs are in {tmp_path}"
    assert report.checked["reads of a slice"] > 50 and report.checked["faults: slice-change"] > 1
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("members", [1, 2, 3])
def test_forwarded_requests_keep_the_promises_under_faults(tmp_path, members):
    faults = "kill_members kill_group pause_members partition switchover".split()
    plan = driver.Plan(faults if members > 1 else driver.FOR_FORWARDERS, seed=60 + members, members=members)
    plan.etcd, plan.forwarders, plan.keyspace = False, 2, Keyspace(3, 130, 32)
    report = check(driver.run(BINARY, tmp_path, plan))
    assert not report.broken, f"{report}\nThe record and the nodes' logs are in {tmp_path}"
    assert report.checked["forwarded commits"] > 500 and report.checked["refusals of commits: OFFLINE"] > 0
    for request in "READ after a forwarded write", "LATEST READ", "LATEST RANGE", "latest over HTTP":
        assert report.checked[f"reads: {request}"] > 20
    shutil.rmtree(tmp_path)


def test_commits_in_flight_outlive_their_ids(tmp_path):
    report = check(driver.run(BINARY, tmp_path, driver.Plan(["lost_ids"], seed=41020)))
    assert not report.broken, f"{report}\nThe record and the nodes' logs are in {tmp_path}"
    assert report.checked["commits: found"] > 0
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("members, etcd", [(2, False), (3, False), (3, True), (5, True)])
def test_a_group_keeps_its_promises_under_faults(tmp_path, members, etcd):
    faults = [name for name in driver.GROUP_UNPRIVILEGED if etcd or name not in driver.NEED_ETCD]
    plan = driver.Plan(faults, seed=members, members=members, etcd=etcd, relays=1, followers=1)
    report = check(driver.run(BINARY, tmp_path, plan))
    assert not report.broken, f"{report}\nThe record and the nodes' logs are in {tmp_path}"
    assert (
        report.checked["reads held to the last acknowledgement"] > 100 and not report.checked["version jumps"]
    )
    shutil.rmtree(tmp_path)
