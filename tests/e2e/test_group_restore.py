"""The manual's procedure for restoring a pair or a group, as written there."""

import pytest

from harness.procedures import follow, procedures_in

STEPS = procedures_in("docs/group.md")["Restore from a backup"]


@pytest.mark.parametrize("shape", ["pair", "group"])
def test_a_group_goes_back_to_a_backup(lab, shape):
    group = getattr(lab, shape)()
    primary, others, depot = group.primary(), group.standbys(), lab.follower(group)
    primary.put({"kept": "1"})
    lab.run("backup", primary.address, "freight.backup")
    depot.wait_version(primary.put({"mistake": "1"}))

    others[0].stop()
    refused = lab.run_on(others[0], "restore", "--from", "freight.backup", "--force", expect=6)
    assert primary.fleet_address in refused.stderr
    others[0].start()
    group.wait_whole()

    for step in STEPS:
        for node in others if step[1] == "others" else [primary]:
            follow(lab, [step], {step[1]: node})
        if group.etcd and "tidemark restore" in step[2]:
            group.delete_record()
    version = group.primary().put({"later": "1"})
    for node in *group.members, depot:
        node.wait_version(version)
        assert set(node.contents()) == {b"kept", b"later"}
