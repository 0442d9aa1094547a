"""Revocations that may be incomplete, in their file and in a backup."""

import shutil

from golden.nodes import FILES, lay_out
from harness import free_address


def test_a_list_in_doubt_keeps_its_names_and_holds_the_tokens(lab):
    primary = lay_out(lab.primary(start=False), FILES / "0.4.0")
    for copy in primary.state_dir.glob("*.revocations"):
        copy.unlink()
    file = primary.directory / "revocations"
    whole = file.read_bytes()
    shutil.copy(FILES / "0.5.0" / "in-doubt.revocations", file)
    assert primary.start().status()["tokens_held"]
    primary.call("TOKEN", "CONFIRM")
    assert file.read_bytes().startswith(whole)


def test_a_held_primarys_backup_holds_what_it_seeds(lab):
    primary = lay_out(lab.primary(start=False), FILES / "0.4.0")
    relay = lab.follower(primary, source=free_address(), start=False)
    lab.run_on(relay, "restore", "--from", FILES / "0.5.0" / "in-doubt.backup")
    relay.start().wait_version(2)
    assert relay.status()["tokens_held"]
