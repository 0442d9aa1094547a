"""The manual's procedure for restoring a pair or a group, as written there."""

import pytest

from harness.procedures import follow, procedures_in

STEPS = procedures_in("docs/group.md")["Restore from a backup"]


@pytest.mark.parametrize("shape, source", [("pair", "backup"), ("group", "backup"), ("pair", "archive")])
def test_a_group_goes_back_to_a_backup_or_a_point_of_an_archive(lab, shape, source):
    group = getattr(lab, shape)()
    primary, others, depot = group.primary(), group.standbys(), lab.follower(group)
    kept, steps = primary.put({"kept": "1"}), STEPS
    lab.run("backup", primary.address, "freight.backup")
    if source == "archive":
        archiver = lab.archiver(depot)
        point = f'{lab.directory / "archive"} --at v{archiver.reach(kept)}'
        steps = [(*step[:2], step[2].replace('"$USB/freight.backup"', point)) for step in STEPS]
        assert steps != STEPS
    depot.wait_version(mistake := primary.put({"mistake": "1"}))
    if source == "archive":
        archiver.reach(mistake)

    others[0].stop()
    refused = lab.run_on(others[0], "restore", "--from", "freight.backup", "--force", expect=6)
    assert primary.fleet_address in refused.stderr
    others[0].start()
    group.wait_whole()

    for step in steps:
        for node in others if step[1] == "others" else [primary]:
            follow(lab, [step], {step[1]: node})
        if group.etcd and "tidemark restore" in step[2]:
            group.delete_record()
    version = group.primary().put({"later": "1"})
    for node in *group.members, depot:
        node.wait_version(version)
        assert set(node.contents()) == {b"kept", b"later"}
