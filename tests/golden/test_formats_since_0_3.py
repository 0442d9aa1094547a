"""The formats that release 0.2.0 did not have."""

import json

import pytest
import redis

from golden.commits import contents_after, stage
from golden.nodes import FILES, lay_out
from harness import free_address, wait_until

pytestmark = pytest.mark.parametrize(
    "release", sorted(path.parent for path in FILES.glob("*/told")), ids=lambda path: path.name
)


def resend(primary, number, index):
    words = [word for operation in list(stage(number))[index] for word in operation]
    return primary.call("COMMIT", "ID", f"{number}/{index}", "SINCE", 1, *words)


@pytest.fixture
def primary(lab, release):
    return lay_out(lab.primary(start=False), release)


def test_a_follower_still_knows_of_a_promotion_and_fences_the_old_primary(lab, primary, release):
    lay_out(lab.follower(primary.start(), name="told", start=False), release, "told").start()
    primary.wait_state("fenced")


def test_a_follower_with_shared_ids_is_promoted_and_drops_them(lab, primary, release):
    heir = lay_out(lab.follower(primary, name="follower", start=False), release)
    assert (heir.directory / "shared-ids").exists() == (release.name == "0.3.0")
    lab.run_on(heir, "promote", "--key-file", primary.key_file, "--force")
    promoted = lab.add("primary", "follower", (), False, None)
    promoted.fleet_address = free_address()
    promoted.start()
    promoted.wait_state("serving")
    assert not (heir.directory / "shared-ids").exists()
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        resend(promoted, 0, 0)


def test_a_backup_with_shared_ids_is_restored(lab, primary, release):
    for path in primary.directory.iterdir():
        if path != primary.key_file:
            path.unlink()
    lab.run_on(primary, "restore", "--from", release / "backup", "--force")
    primary.start().wait_state("serving")
    assert primary.contents() == contents_after(1)
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        resend(primary, 0, 0)


@pytest.mark.parametrize("lost, listed", [("followers", 2), ("fleet", 1)])
def test_either_file_lists_its_followers_and_the_third_goes(primary, lost, listed):
    (primary.directory / lost).unlink()
    primary.start().wait_state("serving")
    assert [row["state"] for row in primary.status()["fleet"]] == ["absent"] * listed
    assert not (primary.directory / "fleet.ids").exists()


def test_the_spare_header_stands_in_for_both(primary, release):
    for name in "header.0", "header.1":
        path = primary.directory / name
        path.write_bytes(bytes(path.stat().st_size))
    primary.start().wait_version(json.loads((release / "expected.json").read_text())["version"])
    assert primary.contents() == contents_after(3)


def test_the_copy_beside_the_witness_keeps_a_revocation(lab, primary, release):
    (primary.directory / "revocations").unlink()
    refused = lab.follower(primary.start(), token_file=release / "revoked.token")
    wait_until(lambda: "has been revoked" in refused.log())
