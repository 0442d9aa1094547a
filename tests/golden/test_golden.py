"""Data stored by any release opens, whole, in this one."""

import json
import shutil

import pytest
import redis

from golden.commits import as_csv, contents_after, exported, imported, stage
from golden.nodes import FILES, expect_only_a_reboot, lay_out, primary_of_notes, restore_id_of_follower
from golden.notes import renumber_export, renumber_import
from harness import free_address, wait_until

pytestmark = pytest.mark.parametrize(
    "release", sorted(path.parent for path in FILES.glob("*/expected.json")), ids=lambda path: path.name
)


def expect_final_state(node, release):
    expected = json.loads((release / "expected.json").read_text())
    node.wait_version(expected["version"])
    assert node.version() == expected["version"]
    # A primary serves a moment before its first seal.
    assert wait_until(lambda: node.info()["root_hash"]) == expected["root_hash"]
    assert node.contents() == contents_after(3)


def expect_revoked(lab, primary, release):
    refused = lab.follower(primary, token_file=release / "revoked.token")
    wait_until(lambda: "has been revoked" in refused.log())
    assert refused.info()["snapshots_applied"] == "0"


@pytest.fixture
def old_primary(lab, release):
    return lay_out(lab.primary(start=False), release)


def test_a_primary_skips_ahead_and_remembers_its_ids(old_primary):
    last = old_primary.start().version()
    assert old_primary.call("COMMIT", "ID", "new", "SINCE", last, "PUT", "again", "1") > last + 1
    words = [word for operation in list(stage(2))[5] for word in operation]
    assert old_primary.call("COMMIT", "ID", "2/5", "SINCE", 1, *words) == last


def test_a_primary_replays_its_log_to_the_same_root_and_remembers_its_ids(lab, old_primary, release):
    lab.run_on(old_primary, "verify")
    expect_final_state(old_primary.start(), release)
    last = old_primary.version()
    for _ in range(2):
        newest = old_primary.call("COMMIT", "DEL", "absent")
        for number, index, version in (0, 0, 2), (2, 5, last):
            words = [word for operation in list(stage(number))[index] for word in operation]
            assert old_primary.call("COMMIT", "ID", f"{number}/{index}", "SINCE", 1, *words) == version
        with pytest.raises(redis.ResponseError, match=f"IDREUSED {last} "):
            old_primary.call("COMMIT", "ID", "2/5", "SINCE", 1, "PUT", "again", "1")
        assert old_primary.version() == newest and old_primary.read("again") is None
        old_primary.stop()
        old_primary.start()
    assert old_primary.call("COMMIT", "ID", "new", "SINCE", last, "PUT", "again", "1") > newest


def test_a_follower_serves_on_its_witness_alone_and_goes_on_by_delta(lab, old_primary, release):
    follower = lay_out(lab.follower(old_primary, name="follower", start=False), release)
    lab.run_on(follower, "verify")
    expect_final_state(follower.start(), release)
    follower.wait_version(old_primary.start().put({"new": "1"}))
    assert follower.info()["snapshots_applied"] == "0"
    expect_only_a_reboot(follower, restore_id_of_follower(release))


def test_a_backup_restores_and_a_delta_file_applies_to_it(lab, old_primary, release):
    follower = lab.follower(old_primary, start=False)
    lab.run_on(follower, "restore", "--from", release / "backup")
    follower.start().wait_version(1)
    assert follower.contents() == contents_after(1)
    lab.run("delta", "apply", follower.address, release / "delta")
    expect_final_state(follower, release)


def test_a_ticket_still_gets_a_delta(lab, old_primary, release):
    lab.run("delta", "make", old_primary.start().address, release / "ticket", "delta", "--trust")
    follower = lab.follower(old_primary, source=free_address(), start=False)
    lab.run_on(follower, "restore", "--from", release / "backup")
    follower.start().wait_version(1)
    lab.run("delta", "apply", follower.address, "delta")
    expect_final_state(follower, release)


def test_a_primary_remembers_its_followers_and_what_it_revoked(lab, old_primary, release):
    assert "behind" in lab.run("status", old_primary.start().address).stdout
    expect_revoked(lab, old_primary, release)


def test_a_backup_brings_its_revocations_to_a_new_disk(lab, old_primary, release):
    for folder in (old_primary.directory, old_primary.state_dir):
        shutil.rmtree(folder)
    old_primary.directory.mkdir()
    shutil.copy(release / "primary" / "primary.key", old_primary.key_file)
    lab.run_on(old_primary, "restore", "--from", release / "backup-with-revocations", "--force")
    assert old_primary.start().contents() == contents_after(3)
    expect_revoked(lab, old_primary, release)


@pytest.fixture
def unfinished(lab, old_primary, release):
    lay_out(old_primary, primary_of_notes(release))
    shutil.copytree(release / "unfinished", lab.directory, dirs_exist_ok=True)
    return json.loads((lab.directory / "reached.json").read_text())


def test_an_export_goes_on_from_its_note(lab, old_primary, unfinished):
    renumber_export(lab.directory / "x.csv.resume", old_primary.start().put(exported()))
    whole = lab.run("export", old_primary.address, "--start", "x/", "--format", "csv", text=False).stdout
    # Not the real beginning, so an export that started again would show.
    (lab.directory / "x.csv.partial").write_bytes(b"#" * len(whole))
    done = lab.run("export", old_primary.address, "--start", "x/", "--output", "x.csv", "--resume")
    kept = len(b"".join(whole.splitlines(keepends=True)[: 1 + unfinished["exported"]]))
    assert (lab.directory / "x.csv").read_bytes() == b"#" * kept + whole[kept:]
    assert f"Exported {len(exported())} records" in done.stderr


def test_an_import_goes_on_from_its_note(lab, old_primary, unfinished):
    def resume(expect):
        words = ["import", old_primary.address, "-", "--format", "csv", "--state-dir", ".", "--resume"]
        return lab.run(*words, input=as_csv(imported()), text=False, expect=expect)

    old_primary.start()
    assert b"no longer shows" in resume(expect=2).stderr
    # The primary reaches the noted version without the records, so any that are sent again will show.
    renumber_import(lab.directory / "imports", old_primary.call("COMMIT", "DEL", "absent"))
    resume(expect=0)
    rest = dict(sorted(imported().items())[unfinished["imported"] :])
    assert old_primary.contents() == contents_after(3) | rest
