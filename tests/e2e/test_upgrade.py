"""The upgrades from 0.3.0 that CHANGELOG.md gives, as written there and under load."""

import shutil
import time

import pytest

from harness import RELEASE_0_3, records
from harness.load import Load
from harness.procedures import follow, procedures_in, set_options, start_unit
from harness.region import Followers, Region

PROCEDURES = procedures_in("CHANGELOG.md")

pytestmark = pytest.mark.skipif(
    not RELEASE_0_3.exists(), reason="needs 0.3.0, which is built from the git history"
)


def test_a_primary_that_waited_for_a_follower_becomes_a_pair(lab):
    region = Region(lab)
    primary, standby = region.hq1, region.hq2
    primary.binary = standby.binary = RELEASE_0_3
    lab.run_on(primary, "init", binary=RELEASE_0_3)
    shutil.copy(primary.key_file, lab.directory)
    set_options(primary, "sync-followers = 1\n")
    start_unit(primary, "primary")
    region.start_standby_as_follower()
    primary.put(records(5000))
    followers = Followers(lab, region, RELEASE_0_3)
    with Load(region.machines) as load:
        follow(lab, PROCEDURES["From `--sync-followers`"], {"primary": primary, "standby": standby})
        load.goes_on()
        primary.kill()
        lab.run("takeover", standby.address)
    assert standby.info()["snapshots_applied"] == "0"
    followers.expect_to_have_followed(standby)


def test_a_group_with_etcd_pauses_briefly_and_loses_nothing(lab):
    group = lab.group(size=0)
    members = [lab.member(name) for name in ("m1", "m2", "m3")]
    for member in members:
        member.binary = RELEASE_0_3
    lab.run_on(members[0], "init", binary=RELEASE_0_3)
    group.found(members[0])
    for member in members[1:]:
        group.enlist(member, "--key-file", group.key_file)
    group.wait_whole()
    group.primary().put(records(5000))
    followers = Followers(lab, group, RELEASE_0_3)
    with Load(members) as load:
        machines = dict(zip(("primary", "standby", "other"), (group.primary(), *group.standbys())))
        first, *rest = PROCEDURES["A group with etcd"]
        follow(lab, [first], machines)
        load.goes_on()
        began = time.monotonic()
        follow(lab, rest, machines)
        load.goes_on()
        assert time.monotonic() - began < 60
        assert {member.info()["snapshots_applied"] for member in members} == {"0"}
        group.primary().kill()
    followers.expect_to_have_followed(group.primary())
