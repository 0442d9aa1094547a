"""Writes the golden files of a new release: PYTHONPATH=tests python3 -m golden.write_golden VERSION

It needs build/tidemark, build/replica_test, build/transfer_test and etcd.
Files of earlier releases are never written again. The key and token in them are made here, for nothing else.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest
import redis

from golden.commits import (
    FIRST_SLICE,
    SECOND_SLICE,
    as_csv,
    computing,
    conflicting,
    exported,
    imported,
    stage,
)
from golden.nodes import FILES, lay_out, primary_of_notes, save, slices_of, supervised, traffic_of
from harness import BINARY, Lab, wait_until
from harness.group import Pair
from harness.witness import roll_back


def commit_stage(primary, number):
    for index, commit in enumerate(stage(number)):
        version = primary.call(
            "COMMIT", "ID", f"{number}/{index}", "SINCE", 1, *(word for op in commit for word in op)
        )
    return version


def meet_conflict(primary, token):
    with pytest.raises(redis.ResponseError, match="CONFLICT"):
        primary.call(*conflicting(token))


def unseal(release):
    """No copy keeps the time at which a seal was made, so these witnesses name none."""
    for seal in list(release.rglob("*.seal")):
        seal.unlink()
    for witness in release.rglob("*.witness"):
        roll_back(witness, witness.read_bytes())


def write(lab, out):
    primary = lab.primary()
    commit_stage(primary, 0)
    lab.run("backup", primary.address, out / "backup")
    behind = lab.follower(primary, name="behind")
    behind.wait_version(primary.version())
    lab.run("delta", "ticket", behind.address, out / "ticket")
    wait_until((primary.directory / "followers").exists)
    behind.stop()
    lab.run("token", "issue", "revoked", "--output", out / "revoked.token", primary.address)
    primary.call("TOKEN", "REVOKE", "revoked")
    meet_conflict(primary, "saved")

    # A clean stop leaves a checkpoint and saved commit IDs. What follows it stays in the logs.
    primary.stop()
    primary.start()
    follower = lab.follower(primary, name="follower")
    follower.wait_version(primary.version())
    follower.stop()
    follower.start().wait_state("in_step")
    for number in (1, 2):
        version = commit_stage(primary, number)
        follower.wait_version(version)
    meet_conflict(primary, "logged")
    lab.run("delta", "make", primary.address, out / "ticket", out / "delta")
    info = follower.info()
    expected = {"version": version, "root_hash": info["root_hash"], "restore_id": int(info["restore_id"])}
    (out / "expected.json").write_text(json.dumps(expected) + "\n")
    for node in (follower, primary):
        node.kill()
        save(node, out, node.role)
    for program, writers in ("replica_test", "Golden.*Write*"), (
        "transfer_test",
        "*_WriteStacks:Golden*_Write",
    ):
        subprocess.run(
            [BINARY.with_name(program), "--gtest_also_run_disabled_tests", f"--gtest_filter={writers}"],
            env={**os.environ, "TIDEMARK_GOLDEN_OUT": str(out / "interrupted")},
            check=True,
        )


def write_member(lab, release):
    """It goes on alone, so that a test can dissolve its group."""
    group = lab.group(size=0)
    member = group.found(lab.primary(name="member", start=False))
    second = group.join("second")
    group.wait_whole()
    second.stop()
    lab.run("takeover", member.address)
    commit_stage(group.primary(), 0)
    logs = {path: path.read_bytes() for path in member.directory.glob("log.*")}
    for number in (1, 2):
        version = commit_stage(member, number)
    reached = {"version": version, "term": int(member.info()["term"])}
    (release / "member.json").write_text(json.dumps(reached) + "\n")
    member.kill()
    # As after a power loss: the last commits were synced only as entries.
    for path, content in logs.items():
        path.write_bytes(content)
    save(member, release, "member")


def write_pair(lab, out):
    """Both are confirmed, and lose power with the last commits synced only as entries."""
    out.mkdir()
    first, second = lab.primary(name="first", start=False), lab.member("second")
    pair = Pair(lab).form(first, second)
    commit_stage(first, 0)
    second.wait_version(first.version())
    logs = {path: path.read_bytes() for member in pair.members for path in member.directory.glob("log.*")}
    for number in (1, 2):
        version = commit_stage(first, number)
    reached = {"version": version, "term": int(first.info()["term"])}
    (out / "reached.json").write_text(json.dumps(reached) + "\n")
    for member in pair.members:
        member.kill()
    for path, content in logs.items():
        path.write_bytes(content)
    for member in pair.members:
        save(member, out, member.name)


def write_backup_with_revocations(lab, release):
    primary = lay_out(lab.primary(name="revoking", start=False), release).start()
    lab.run("backup", primary.address, release / "backup-with-revocations")


def write_unfinished(lab, release):
    """A full disk stops an export and an import on a copy of a golden primary."""
    out = release / "unfinished"
    primary = lay_out(lab.primary(name="unfinished", start=False), primary_of_notes(release))
    primary.start().put(exported())
    lab.run(
        "export", primary.address, "--start", "x/", "--output", "x.csv", file_size_limit=300_000, expect=4
    )
    primary.limit_files_to(2_000_000)
    words = ["import", primary.address, "-", "--format", "csv", "--state-dir", out]
    assert b"some of the others" in lab.run(*words, input=as_csv(imported()), text=False, expect=4).stderr
    shutil.copy(lab.directory / "x.csv.resume", out)
    reached = {
        "exported": 10_000,  # one read's worth
        "imported": len(primary.contents().keys() & imported().keys()),
        "import_version": primary.version(),
    }
    (out / "reached.json").write_text(json.dumps(reached) + "\n")
    primary.kill()


def write_archive(lab, release):
    """Of the database of 0.4.0, with a point for each of three new keys."""
    primary = lay_out(lab.primary(name="archived", start=False), FILES / "0.4.0").start()
    archiver = lab.archiver(primary)
    versions = [archiver.reach(primary.put({f"archived/{number}": "1"})) for number in range(3)]
    archiver.stop()
    (release / "archive").mkdir()
    for file in archiver.files():
        shutil.copy(file, release / "archive")
    (release / "archive.json").write_text(json.dumps(versions) + "\n")
    primary.kill()


def write_writing_token(lab, release):
    """Of the database of 0.4.0."""
    primary = lay_out(lab.primary(name="granting", start=False), FILES / "0.4.0").start()
    rights = "--write", "events/", "--write", "voyage/7/"
    lab.run("token", "issue", "writer", *rights, "--output", release / "writing.token", primary.address)
    primary.kill()


def write_told(lab, release):
    """A follower that has heard of a promotion, and has not reached the new primary."""
    primary = lay_out(lab.primary(name="replaced", start=False), release).start()
    heir, told = (lab.follower(primary, name=name, relay=True) for name in ("heir", "told"))
    for node in (heir, told):
        node.wait_version(primary.version())
    wait_until(lambda: b"told" in (heir.directory / "fleet").read_bytes())
    primary.kill()
    heir.stop()
    lab.run_on(heir, "promote", "--key-file", primary.key_file, "--force")
    told.kill()
    save(told, release, "told")


def write_sliced(lab, out):
    """Another database, with a slice that has changed, an archive, and computed commits in its log."""
    out.mkdir()
    primary = lab.primary(name="sliced")
    stages = [commit_stage(primary, 0)]
    archiver = lab.archiver(primary)
    archiver.reach(stages[0])
    lab.run("slice", "set", "voyage", "--prefix", FIRST_SLICE.decode(), "--address", primary.address)
    lab.run("token", "issue", "ship", "--slice", "voyage", "--output", out / "ship.token", primary.address)
    ship = lab.follower(primary, name="ship", token_file=out / "ship.token")
    ship.wait_version(stages[0])
    lab.run("backup", ship.address, out / "ship.backup")
    lab.run("delta", "ticket", ship.address, out / "ship.ticket")
    month_bytes = wait_until(lambda: ship.status()["month_bytes"])
    ship.stop()
    ship.start().wait_state("in_step")
    lab.run("slice", "set", "voyage", "--prefix", SECOND_SLICE.decode(), "--address", primary.address)
    stages += [archiver.reach(commit_stage(primary, number)) for number in (1, 2)]
    for request in computing():
        primary.call(*request)
    ship.wait_version(archiver.reach(primary.version()))
    archiver.stop()
    shutil.copytree(archiver.directory, out / "archive")
    lab.run("delta", "make", primary.address, out / "ship.ticket", out / "ship.delta")
    lab.run("backup", primary.address, out / "backup")

    supervisor = supervised(lab, lab.follower(primary, start=False), primary, primary.token_file, 10**8)
    supervisor.start()
    wait_until(lambda: supervisor.status()["month_bytes"] > 1000)
    time.sleep(2)  # for the follower's next report to its supervisor
    supervisor.stop()
    shutil.copy(traffic_of(supervisor), out / "regions.traffic")

    reached = {"version": primary.version(), "root_hash": primary.info()["root_hash"], "stages": stages}
    reached |= {"restore_id": ship.restore_id(), "month_bytes": month_bytes}
    (out / "reached.json").write_text(json.dumps(reached) + "\n")
    for node, name in (ship, "ship"), (primary, "primary"):
        node.kill()
        save(node, out, name)


def write_learned_definition(lab, out):
    """What a primary saves of a definition that only a ship has shown it."""
    primary = lay_out(lab.primary(name="learner", start=False), out)
    for folder in primary.directory / "slices", slices_of(primary):
        shutil.rmtree(folder)
    ship = lab.follower(primary.start(), name="teacher", token_file=out / "ship.token", start=False)
    lay_out(ship, out, "ship").start()
    wait_until(slices_of(primary).exists)
    primary.stop()
    shutil.copytree(slices_of(primary), out / "learned.slices")


if __name__ == "__main__":
    release = (FILES / sys.argv[1]).resolve()
    release.mkdir()
    with tempfile.TemporaryDirectory() as scratch:
        lab = Lab(Path(scratch))
        try:
            write(lab, release)
            unseal(release)
            write_backup_with_revocations(lab, release)
            write_unfinished(lab, release)
            write_archive(lab, release)
            write_writing_token(lab, release)
            write_member(lab, release)
            write_pair(lab, release / "pair")
            write_told(lab, release)
            write_sliced(lab, release / "sliced")
            unseal(release)
            write_learned_definition(lab, release / "sliced")
        finally:
            lab.close()
