"""The formats that release 0.1.0 did not have."""

import json

import pytest
import redis

from golden.commits import conflicting, contents_after, stage
from golden.nodes import (
    FILES,
    expect_only_a_reboot,
    lay_out,
    restore_id_of_follower,
    witness_name,
    witness_of,
)
from harness import free_address

pytestmark = pytest.mark.parametrize(
    "release", sorted(path.parent for path in FILES.glob("*/member.json")), ids=lambda path: path.name
)


def test_a_conflict_stays_final(lab, release):
    primary = lay_out(lab.primary(start=False), release).start()
    primary.wait_state("serving")
    primary.put({"gate": "open"})
    for token in "saved", "logged":
        with pytest.raises(redis.ResponseError, match="CONFLICT"):
            primary.call(*conflicting(token))
    assert primary.read("passed") is None
    primary.call(*conflicting("new"))
    assert primary.read("passed") == b"1"


def test_the_fleet_file_alone_names_the_absent_followers(lab, release):
    primary = lay_out(lab.primary(start=False), release)
    (primary.directory / "followers").unlink()
    primary.start().wait_state("serving")
    rows = {row["name"]: row["state"] for row in primary.status()["fleet"]}
    assert rows == {"behind": "absent", "follower": "absent"}


def test_a_moved_follower_finds_its_witness_by_its_former_path(lab, release):
    primary = lay_out(lab.primary(start=False), release)
    follower = lay_out(lab.follower(primary, name="follower", source=free_address(), start=False), release)
    former = (follower.directory / "path").read_bytes()[12:-4]
    witness_of(follower).rename(follower.state_dir / witness_name(former))
    follower.start().wait_version(1)
    assert follower.contents() == contents_after(3)
    expect_only_a_reboot(follower, restore_id_of_follower(release))


def test_a_member_keeps_its_term_and_applies_its_entries(lab, release):
    reached = json.loads((release / "member.json").read_text())
    group = lab.group(size=0)
    member = group.enlist(lay_out(lab.primary(name="member", start=False), release, "member"))
    # It has its group's only seat, or has gone on alone.
    assert int(member.info()["term"]) == reached["term"] and member.info()["state"] == "loading"
    member.stop()
    lab.run("group", "dissolve", member.directory, "--state-dir", member.state_dir)
    group.delete_record()
    group.members.clear()
    group.enlist(member)
    group.enlist(lab.member("second"), "--key-file", member.key_file)
    group.wait_whole()
    assert group.primary().contents() == contents_after(3)
    assert member.info()["restore_id"] == "0" and "joins again" not in member.log()
    words = [word for operation in list(stage(2))[5] for word in operation]
    assert member.call("COMMIT", "ID", "2/5", "SINCE", 1, *words) == reached["version"]
    assert member.put({"new": "1"}) > reached["version"]
