"""The secret by which a follower speaks for its id, in its witness and in the primary's file `reporters`."""

import shutil

import pytest

from golden.nodes import FILES, lay_out, witness_of
from harness import wait_until


@pytest.mark.parametrize("has_the_secret", [True, False])
def test_only_the_follower_with_the_saved_secret_keeps_its_id(lab, has_the_secret):
    primary = lay_out(lab.primary(start=False), FILES / "0.4.0")
    shutil.copy(FILES / "0.5.0" / "reporters", primary.directory)
    follower = lay_out(lab.follower(primary, name="follower", start=False), FILES / "0.4.0")
    if has_the_secret:
        shutil.copy(FILES / "0.5.0" / "secret.witness", witness_of(follower))
    saved_id = int.from_bytes(witness_of(follower).read_bytes()[36:44], "little")
    primary.start()
    follower.start()

    def in_step():
        return [int(row["id"], 16) for row in primary.status()["fleet"] if row["state"] == "in_step"]

    assert (wait_until(in_step) == [saved_id]) == has_the_secret


def test_notes_with_tags_name_the_absent_followers(lab):
    primary = lay_out(lab.primary(start=False), FILES / "0.4.0")
    shutil.copy(FILES / "0.5.0" / "followers", primary.directory)
    (primary.directory / "fleet").unlink()
    primary.start()
    versions = {row["name"]: row["version"] for row in wait_until(lambda: primary.status()["fleet"])}
    assert versions == {"behind": 7, "follower": 0x338394}
