"""`tidemark compact` on each role: what it erases, what it keeps, and what it refuses."""

import random
import shutil

import pytest
from harness import wait_until

SECRET = b"customer-ahab"
CHANCE = random.Random(1)
PORTS = [CHANCE.randbytes(20).hex().encode() for _ in range(40)]


def load(node, prefix, note):
    """Enough records, and alike enough, for a dictionary."""

    def record():
        return b'{"from":"%b","to":"%b","note":"%b"}' % (CHANCE.choice(PORTS), CHANCE.choice(PORTS), note)

    for part in range(10):
        version = node.put({f"{prefix}/{part}/{number:04}": record() for number in range(1000)})
    return version


def delete(node, since):
    return node.call("COMMIT", "ID", "forget", "SINCE", since, "DELRANGE", "gone/", "gone0")


def files_with_secret(node):
    paths = [*node.directory.rglob("*"), *node.state_dir.rglob("*")]
    return {path.name for path in paths if path.is_file() and SECRET in path.read_bytes()}


def identity(node):
    node.wait_state("serving", "in_step")
    # The root is that of the newest signed version, and a primary serves before it has signed one.
    wait_until(lambda: node.status()["sealed_version"] == node.version())
    status = node.status()
    return status["version"], status["restore_id"], status["root_hash"]


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_primary_and_its_follower_keep_all_but_the_deleted_text(lab, ending):
    primary = lab.primary()
    follower = lab.follower(primary)
    load(primary, "gone", SECRET)
    since = load(primary, "kept", b"staves")
    follower.wait_version(since)
    for node in (primary, follower):
        node.stop()
        node.start()
    follower.wait_version(version := delete(primary, since))
    before, contents = [identity(primary), identity(follower)], primary.contents()
    for node in (follower, primary):
        getattr(node, ending)()
        assert "header.0" in files_with_secret(node)
        lab.run_on(node, "compact")
        assert not files_with_secret(node)
        lab.run_on(node, "verify")

    follower.start().wait_version(version)  # with no primary to vouch for it
    assert [identity(primary.start()), identity(follower)] == before
    assert primary.contents() == follower.contents() == contents
    assert delete(primary, since) == version
    follower.wait_version(primary.put({"later": 1}))
    assert follower.status()["snapshots_applied"] == 0


def test_a_groups_members_keep_their_seats_and_no_applied_entry(lab):
    group = lab.group()
    members = [group.primary(), *group.standbys()]
    load(members[0], "gone", SECRET)
    since = load(members[0], "kept", b"staves")
    version = delete(members[0], since)
    for member in members:
        member.wait_version(version)
    for member in reversed(members):
        member.stop()
    lab.run("compact", members[0].directory, "--state-dir", lab.directory / "elsewhere", expect=2)
    for member in members:
        assert any(name.startswith("entries.") for name in files_with_secret(member))
        lab.run_on(member, "compact")
        assert not files_with_secret(member)
    for member in members:
        member.start()
    group.wait_whole()
    assert delete(group.primary(), since) == version
    later = group.primary().put({"later": 1})
    for member in members:
        member.wait_version(later)
        assert member.status()["snapshots_applied"] + member.status()["deltas_applied"] == 0


def test_a_moved_primary_leaves_no_old_header_in_its_state_directory(lab):
    primary = lab.primary()
    since = load(primary, "gone", SECRET)
    primary.stop()
    delete(primary.start(), since)
    primary.stop()
    primary.directory = primary.directory.rename(lab.directory / "moved")
    lab.run_on(primary, "compact")
    assert not files_with_secret(primary)
    primary.start().wait_state("serving")


def test_an_old_copy_is_still_known_for_one(lab):
    primary = lab.primary()
    primary.put({"first": 1})
    primary.stop()
    shutil.copytree(primary.directory, lab.directory / "copy")
    primary.start().put({"second": 2})
    primary.stop()
    shutil.rmtree(primary.directory)
    shutil.copytree(lab.directory / "copy", primary.directory)
    assert "lacks version" in lab.run_on(primary, "compact", expect=3).stderr
    lab.run("compact", primary.directory, "--state-dir", lab.directory / "elsewhere")
    primary.start().wait_state("fenced")


def test_it_refuses_a_running_node_a_full_disk_and_damage(lab):
    lab.run("compact", lab.directory / "nothing", expect=2)
    primary = lab.primary()
    primary.put({number: CHANCE.randbytes(1000) + b"cargo %d." % number for number in range(100)})
    assert "locked" in lab.run_on(primary, "compact", expect=2).stderr
    primary.stop()
    sound = lab.run_on(primary, "verify").stdout
    refused = lab.run_on(primary, "compact", expect=None, file_size_limit=5 << 20)
    assert refused.returncode > 0 and "Nothing is lost" in refused.stderr
    assert lab.run_on(primary, "verify").stdout == sound
    primary.spoil_page(b"cargo 50.")
    refused = lab.run_on(primary, "compact", expect=None)
    assert refused.returncode > 0 and "damaged" in refused.stderr
