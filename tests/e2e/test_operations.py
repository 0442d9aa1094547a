"""Runs the commands of docs/operations.md, as written there, on real nodes."""

import os
import re
import shutil

import pytest
import redis

from harness import PREVIOUS_RELEASE, ROOT, free_address, records, wait_until
from harness.load import Load
from harness.procedures import follow, procedures_in
from harness.rotation import keep_up, snapshots, thief_with_the_key

MANUAL = (ROOT / "docs" / "operations.md").read_text()
PROCEDURES = procedures_in("docs/operations.md")


def procedure(title):
    return pytest.mark.parametrize("steps", [PROCEDURES[title]], ids=[""])


def cut_off(follower):
    """Restarts it with a primary address at which nothing listens."""
    if follower.running:
        follower.stop()
    follower.options[follower.options.index("--primary") + 1] = free_address()
    return follower


needs_previous = pytest.mark.skipif(not PREVIOUS_RELEASE.exists(), reason="needs the previous release")


def test_every_procedure_has_a_test():
    tested = re.findall(r'@procedure\("(.*)"\)', open(__file__).read())
    assert sorted({title for title in tested if title in PROCEDURES}) == sorted(PROCEDURES)
    assert MANUAL.count("```sh") == sum(map(len, PROCEDURES.values()))


@pytest.mark.sanitized
@procedure("Seed a ship from a USB disk")
def test_seeding(lab, primary, steps):
    primary.put(records(5000))
    ship = lab.follower(primary, token_file=lab.directory / "aurora.token", start=False)
    follow(lab, steps[:1], {"primary": primary})
    assert b"PRIVATE KEY" not in (lab.directory / "freight.backup").read_bytes()
    version = primary.put({"after": "the backup"})
    primary.stop()

    follow(lab, steps[1:], {"ship": ship})
    assert ship.contents() == records(5000)
    primary.start()
    ship.wait_version(version)
    assert ship.contents() == primary.contents()
    assert ship.info()["snapshots_applied"] == "0"


@pytest.mark.sanitized
@procedure("Update a ship that has no usable link")
def test_delta_files(lab, primary, steps):
    (lab.directory / "aurora.token").write_bytes(primary.call("TOKEN", "ISSUE", "aurora"))
    follower = lab.follower(primary, token_file=lab.directory / "aurora.token")
    follower.wait_version(primary.put(records(5000)))
    cut_off(follower).start()
    primary.put(records(100, seed=2))
    follow(lab, steps[:2], {"primary": primary, "ship": follower})

    delta = (lab.directory / "aurora.delta").read_bytes()
    assert len(delta) < 50_000
    middle = len(delta) // 2
    for bad in (
        delta[:middle],
        delta[:middle] + bytes([delta[middle] ^ 1]) + delta[middle + 1 :],
        b"",
        b"text",
    ):
        assert lab.run(
            "delta", "apply", follower.address, "-", input=bad, text=False, expect=None
        ).returncode in (2, 3)
        assert follower.contents() == records(5000)

    follow(lab, steps[2:], {"ship": follower})
    assert follower.contents() == primary.contents()


@procedure("A depot restored from last week's backup")
def test_an_old_depot(lab, primary, follower, steps):
    follower.wait_version(primary.put({"week": "1"}))
    first_id = follower.restore_id()
    follower.stop()
    shutil.copytree(follower.directory, lab.directory / "tape")
    follower.start().wait_version(primary.put({"week": "2"}))
    follower.stop()
    primary.stop()
    shutil.rmtree(follower.directory)
    shutil.copytree(lab.directory / "tape", follower.directory)
    with pytest.raises(redis.BusyLoadingError):
        follower.start().read("week")

    follow(lab, steps, {"depot": follower})
    _, restore_id, values = follower.call("READ", "week")
    assert restore_id != first_id and values == [b"1"]
    primary.start()
    wait_until(lambda: follower.read("week") == b"2")


@pytest.mark.sanitized
@procedure("A lost primary")
def test_promotion(lab, primary, steps):
    standby = lab.follower(primary, relay=True)
    depot = lab.follower(primary, source=f"{primary.fleet_address},{standby.fleet_address}", relay=True)
    standby.wait_version(primary.put(records(1000)))
    standby.stop()
    last = primary.put({"only": "on the depot"})
    depot.wait_version(last)
    snapshots, restore_id = depot.info()["snapshots_applied"], depot.restore_id()
    shutil.copy(primary.key_file, lab.directory)
    primary.kill()
    standby.start()

    follow(lab, steps, {"standby": standby})
    assert standby.read("only") == b"on the depot"
    depot.wait_version(standby.put({"new": "primary"}))
    assert depot.contents() == standby.contents()
    assert depot.call("WAITVERSION", last, 0)[1] == restore_id
    assert depot.info()["snapshots_applied"] == snapshots


def test_a_promotion_with_peers_can_be_run_again_until_the_first_commit(lab, primary):
    standby, depot = lab.follower(primary, relay=True), lab.follower(primary, relay=True)
    standby.wait_version(primary.put({"early": "1"}))
    standby.stop()
    depot.wait_version(primary.put({"kept": "1"}))
    primary.kill()
    words = ("promote", "--force", "--key-file", primary.key_file, "--peers", depot.fleet_address)

    shutil.copy(primary.key_file, standby.directory)  # as when it is killed after its first write
    assert "Caught up" in lab.run_on(standby, *words).stdout
    assert "Promoted" in lab.run_on(standby, *words).stdout
    standby.start_as("primary").put({"new": "1"})
    assert standby.read("kept") == b"1"
    standby.stop()
    for node in (standby, primary):
        assert "has been a primary's" in lab.run_on(node, *words, expect=2).stderr


@procedure("A machine that is gone for good")
def test_forgetting_a_follower(lab, primary, steps):
    def listed():
        return sorted((row["name"], row["state"]) for row in primary.status()["fleet"])

    lab.follower(primary, name="depot")
    wreck = lab.follower(primary, name="wreck")
    wait_until(lambda: listed() == [("depot", "in_step"), ("wreck", "in_step")])
    wreck.kill()
    wait_until(lambda: ("wreck", "absent") in listed())
    lab.run("forget", "follower", "wreck", primary.address)
    assert listed() == [("depot", "in_step")]
    primary.stop()
    primary.start()
    wait_until(lambda: listed() == [("depot", "in_step")])
    wreck.start()
    wait_until(lambda: ("wreck", "in_step") in listed())


@pytest.mark.sanitized
@procedure("Commits that were abandoned")
def test_bringing_back_abandoned_commits(lab, primary, steps):
    standby = lab.follower(primary, relay=True)
    depot = lab.follower(primary, source=f"{primary.fleet_address},{standby.fleet_address}")
    shared = primary.put({"cancelled": "1", "rebooked": "1", "later": "1"})
    for node in (standby, depot):
        node.wait_version(shared)
    wait_until(lambda: b"follower2" in (standby.directory / "fleet").read_bytes())
    standby.stop()
    primary.call("COMMIT", "DEL", "cancelled", "PUT", "rebooked", "2", "PUT", b"\xff", b"\x00\xfe")
    depot.wait_version(primary.put(records(3000)))
    acknowledged = primary.contents()
    primary.kill()
    depot.stop()
    promote = ("promote", "--key-file", primary.key_file, "--patience", "1s")
    assert "takeover" in lab.run_on(standby, *promote, expect=6).stderr
    assert not standby.key_file.exists()
    said = lab.run_on(standby, *promote, "--force").stdout
    assert '"follower2"' in said and "may be lost" in said
    depot.start()
    depot.wait_version(standby.start_as("primary").put({"later": "2"}))
    assert depot.read("rebooked") == b"1"

    saved = depot.info()["abandoned_file"]
    assert saved in depot.log()
    assert saved in follow(lab, steps, {"depot": depot, "primary": standby}, SAVED=saved)
    assert standby.contents() == acknowledged | {b"later": b"2"}


@pytest.mark.sanitized
@procedure("Undo a bad batch")
@pytest.mark.parametrize("source", ["archive", "backup"])
def test_undoing_a_bad_batch(lab, primary, follower, steps, source):
    tariffs = {b"tariff/%05d" % i: b"%d" % i for i in range(1, 25_000)}
    tariffs |= {b"tariff/large%d" % i: os.urandom(300_000) for i in range(8)} | {b"tariff/\xff": b""}
    primary.put(tariffs | {b"tariff": b"old", b"tariff0": b"old"})
    lab.run("backup", primary.address, "freight.backup")
    archiver = lab.archiver(primary)
    good = archiver.reach(primary.version())
    primary.call("COMMIT", "DELRANGE", "tariff/00500", "tariff/00600", "DEL", b"tariff/\xff")
    primary.put(dict.fromkeys([b"tariff/", b"tariff/20000", b"tariff/large3", b"tariff/\xff\xff"], "bad"))
    bookings = records(2000) | {b"tariff": b"new", b"tariff0": b"new"}
    follower.wait_version(primary.put(bookings))
    snapshots = follower.info()["snapshots_applied"]

    restore_id = follower.restore_id()
    if source == "archive":
        window = {"ARCHIVE": archiver.directory, "BEFORE": str(good), "AFTER": "0s"}
        printed = follow(lab, steps, {"primary": primary}, START="tariff/", END="tariff0", **window)
    else:
        words = ("freight.backup", "--start", "tariff/", "--end", "tariff0", "--output", "undo.jsonl")
        printed = lab.run("diff", primary.address, *words).stderr
        lab.run("import", primary.address, "undo.jsonl")
    assert "2 records to change back, 101 to put back and 2 to delete" in printed
    follower.wait_version(primary.version())
    assert follower.contents() == tariffs | bookings
    assert (follower.call("VERSION")[1], follower.info()["snapshots_applied"]) == (restore_id, snapshots)


@procedure("A primary restored from a backup")
def test_restoring_the_primary(lab, primary, follower, steps):
    primary.put({"good": "1"})
    lab.run("backup", primary.address, "freight.backup")
    shutil.copy(primary.key_file, lab.directory)
    bad = primary.put({"bad": "1"})
    follower.wait_version(bad)
    restore_id = follower.restore_id()
    primary.stop()
    refusal = lab.run_on(primary, "restore", "--from", "freight.backup", expect=6).stderr
    assert f"after version {bad - 1}" in refusal and f"has had version {bad}" in refusal
    assert primary.start().read("bad") == b"1"

    follow(lab, steps, {"primary": primary})
    follower.wait_version(primary.put({"good": "2"}))
    assert follower.contents() == {b"good": b"2"}
    assert follower.restore_id() != restore_id
    with pytest.raises(redis.ResponseError, match="ABANDONED"):
        follower.call("WAITVERSION", bad, 0)


@procedure("A primary that feeds nobody")
def test_confirming_the_tokens(lab, primary, follower, steps):
    primary.stop()
    lab.run_on(primary, "restore", "--force")
    primary.confirms_at_start = False
    version = primary.start().put({"after": "the restore"})
    wait_until(lambda: "token confirm" in follower.status()["state_reason"])
    follow(lab, steps, {"primary": primary})
    follower.wait_version(version)


@procedure("A primary that was moved or put back")
def test_a_primary_put_back(lab, primary, follower, steps):
    follower.wait_version(primary.put(records(3000)))
    primary.kill()
    for folder in primary.directory, primary.state_dir:
        shutil.copytree(folder, f"{folder}.old")
    follower.wait_version(primary.start().put({"only": "on the follower"}))
    contents, restore_id = primary.contents(), follower.restore_id()
    primary.kill()
    for folder in primary.directory, primary.state_dir:
        shutil.rmtree(folder)
        os.rename(f"{folder}.old", folder)
    primary.start().wait_state("fenced")

    assert "vouch" in follow(lab, steps, {"primary": primary})
    assert primary.contents() == contents
    follower.wait_version(primary.call("COMMIT", "ID", "new", "SINCE", primary.version(), "PUT", "a", "1"))
    assert follower.restore_id() == restore_id


@procedure("A stolen computer")
def test_revocation(lab, primary, steps):
    (lab.directory / "aurora.token").write_text(lab.run("token", "issue", "aurora", primary.address).stdout)
    relay = lab.follower(primary, relay=True)
    stolen = [
        lab.follower(primary, "--source", source.fleet_address, token_file=lab.directory / "aurora.token")
        for source in (primary, relay)
    ]
    for node in stolen:
        node.wait_state("in_step")
    wait_until(lambda: lab.run("status", primary.address).stdout.count("aurora") == 2)
    assert "no known follower" in lab.run("token", "revoke", "auroar", primary.address).stderr

    assert "held it: 2" in follow(lab, steps, {"primary": primary})
    for node in stolen:
        node.wait_state("offline")
    version = primary.put({"new": "secret"})
    lab.follower(primary, token_file=lab.directory / "aurora-2.token").wait_version(version)
    relay.wait_version(version)
    assert [node.read("new") for node in stolen] == [None, None]


@procedure("A full disk")
def test_a_full_disk(lab, primary, steps):
    def commits(pairs):
        try:
            return primary.put(pairs)
        except redis.ResponseError as error:
            assert str(error).startswith("NOSPACE")

    primary.put({"before": "1"})
    primary.limit_files_to(100_000)
    assert not commits(records(5000))
    primary.wait_state("no_space")
    assert primary.contents() == {b"before": b"1"}

    (lab.directory / "spare").touch()
    assert "no_space" in follow(lab, steps, {"primary": primary}, SPARE=lab.directory / "spare")
    primary.limit_files_to(None)
    wait_until(lambda: commits({"after": "2"}))
    primary.kill()
    assert primary.start().contents() == {b"before": b"1", b"after": b"2"}


@procedure("A file deleted under a running node")
def test_a_log_cut_short(lab, primary, steps):
    primary.put(records(5000))
    before = primary.contents()
    os.truncate(max(primary.directory.glob("log.*")), 0)
    wait_until(lambda: "tidemark backup" in primary.info()["state_reason"])
    with pytest.raises(redis.ResponseError, match="was cut short"):
        primary.put({"refused": "1"})
    follow(lab, steps, {"primary": primary})
    primary.wait_state("serving")
    assert primary.contents() == before


@procedure("An upgrade with part of the fleet offline")
def test_an_upgrade(lab, primary, follower, steps):
    ship = lab.follower(primary)
    ship.wait_version(primary.put(records(1000)))
    ship.stop()
    follow(lab, steps, {"primary": primary, "depot": follower})
    version = primary.put({"after": "the upgrade"})
    for node in (follower, ship.start()):
        node.wait_version(version)
        assert node.contents() == primary.contents()
    assert ship.info()["snapshots_applied"] == "0"


@needs_previous
@procedure("Going back to 0.5.0")
def test_a_primary_goes_back_under_load(lab, primary, steps):
    lab.run("slice", "set", "voyage", "--prefix", "load/1/", "--address", primary.address)
    lab.run(
        "token", "issue", "ship", primary.address, "--slice", "voyage", "--write", "load/", "-o", "ship.token"
    )
    lab.run("token", "revoke", "stolen", primary.address)
    primary.put(records(5000) | {b"large": os.urandom(300_000)})
    depot, ship = lab.follower(primary), lab.follower(primary, token_file=lab.directory / "ship.token")
    for follower in depot, ship:
        follower.wait_version(primary.version())
    restore_ids = depot.restore_id(), ship.restore_id()
    with Load([primary], forgets_ids=True):
        follow(lab, steps, {"primary": primary})
        assert primary.info()["software_version"] == "0.5.0"
    for follower, prefix in (depot, b""), (ship, b"load/1/"):
        follower.wait_version(primary.version())
        assert follower.contents(prefix) == primary.contents(prefix)
        assert follower.info()["snapshots_applied"] == "1"
    assert (depot.restore_id(), ship.restore_id()) == restore_ids
    assert "stolen" in lab.run("token", "list", primary.address).stdout


@needs_previous
@pytest.mark.parametrize("killed", [False, True])
@procedure("Going back to 0.5.0")
def test_a_follower_goes_back_with_no_link(lab, primary, follower, steps, killed):
    [(language, machine, block)] = steps
    lines = [line for line in block.splitlines(True) if "primary.key" not in line and "token" not in line]
    block = "".join(lines[killed:]).replace("tidemark-primary", "tidemark-follower")
    primary.put(records(5000))
    with Load([primary]):
        follower.wait_version(primary.version())
        cut_off(follower).start().wait_version(1)
        held = follower.version(), follower.contents()
        if killed:
            follower.kill()
        follow(lab, [(language, machine, block)], {machine: follower})
        assert follower.info()["software_version"] == "0.5.0"
        assert (follower.version(), follower.contents()) == held
        follower.stop()
        follower.options[follower.options.index("--primary") + 1] = primary.fleet_address
        follower.start()
    follower.wait_version(primary.version())
    assert follower.contents() == primary.contents() and follower.info()["snapshots_applied"] == "0"


@needs_previous
@pytest.mark.parametrize("kind", ["pair", "group"])
def test_a_group_goes_back(lab, kind):
    group = getattr(lab, kind)()
    depot = lab.follower(group)
    with Load(group.members):
        lab.run("switchover", group.primary().address)
    primary, others = group.primary(), group.standbys()
    keep_up(primary, depot)
    contents, restore_id = primary.contents(), depot.restore_id()
    lab.run("backup", primary.address, "back", "--previous-release")
    for member in *others, primary:
        member.stop()
        member.binary = PREVIOUS_RELEASE
        member.directory.rename(f"{member.directory}.newer")
        member.directory.mkdir()
        if "--key-file" not in member.options:
            member.options += ["--key-file", str(group.key_file)]
    shutil.copy(group.key_file, primary.key_file)
    words = "--from", "back", "--force", "--peers", ",".join(member.fleet_address for member in others)
    lab.run_on(primary, "restore", *words, "--patience", "3s", binary=PREVIOUS_RELEASE)
    if group.etcd:
        group.delete_record()
    primary.confirms_at_start = False
    for member in *others, primary:
        member.start()
    group.wait_whole()
    lab.run("token", "confirm", group.primary().address, binary=PREVIOUS_RELEASE)
    assert group.primary().contents() == contents
    keep_up(group.primary(), depot)
    assert (snapshots(depot), depot.restore_id()) == (1, restore_id)


@needs_previous
def test_the_previous_release_restores_a_running_or_killed_primary(lab, primary):
    with Load([primary]):
        lab.run("backup", primary.address, "running", "--previous-release")
        assert "locked" in lab.run("backup", primary.directory, "refused", expect=None).stderr
    contents = primary.contents()
    primary.kill()
    lab.run_on(primary, "backup", "killed", "--previous-release")
    lab.run("verify", "running", binary=PREVIOUS_RELEASE)
    copy = cut_off(lab.follower(primary, start=False))
    copy.binary = PREVIOUS_RELEASE
    lab.run_on(copy, "restore", "--from", "killed", binary=PREVIOUS_RELEASE)
    assert copy.start().contents() == contents


def test_what_bars_the_way_back_is_named(lab, primary):
    words = "back", "--previous-release"
    lab.run("key", "generate", "--output", "vault")
    assert (
        "encrypted"
        in lab.run("backup", primary.address, *words, "--encrypt-to", "vault.pub", expect=2).stderr
    )
    lab.run("key", "rotate", primary.address, "--root-key-file", "root.key")
    assert "rotated" in lab.run("backup", primary.address, *words, expect=6).stderr
    primary.stop()
    assert "rotated" in lab.run_on(primary, "backup", *words, expect=6).stderr
    assert not list(lab.directory.glob("back*"))
    lab.run_on(primary, "backup", "back", "--encrypt-to", "vault.pub")
    lab.run("verify", "back", "--decrypt-key-file", "vault")


@procedure("Check a disk")
def test_verify(lab, primary, follower, steps):
    follower.wait_version(primary.put(records(1000)))
    assert "is sound" in follow(lab, steps, {"depot": follower})


def lose_a_page(lab, primary):
    kept = {b"key/%04d" % n: os.urandom(200) for n in range(1000)} | {b"key/0500": b"find this value"}
    primary.put(kept)
    primary.stop()
    primary.spoil_page(b"find this value")
    assert '"key/0' in lab.run_on(primary, "verify", expect=3).stdout
    primary.start()
    return kept


def test_a_page_that_no_follower_has_is_rebuilt(lab, primary, follower):
    follower.wait_version(primary.put({b"key/0501x": b"only in the older copy"}))
    follower.stop()
    kept = lose_a_page(lab, primary) | {b"key/0501x": b"only in the older copy"}
    follower.start().wait_version(primary.version())
    assert follower.contents() == primary.contents() == kept


@procedure("A page that no follower has")
def test_giving_up_a_page(lab, primary, steps):
    kept = lose_a_page(lab, primary)
    follower = lab.follower(primary)
    for node in (primary, follower):
        wait_until(lambda: "tidemark give-up" in node.info()["state_reason"])
    [[page, start, end, _]] = primary.call("DAMAGE")
    assert page.decode() in follower.info()["state_reason"]
    lab.run("give-up", primary.address, page.decode(), "0123456789ab", expect=2)
    with pytest.raises(redis.ResponseError, match="CORRUPT"):
        primary.call("COMMIT", "DELRANGE", "key/0500", "key/0501")

    assert start.decode() in follow(lab, steps, {"primary": primary}, PAGE=page.decode())
    follower.wait_version(primary.version())
    assert follower.contents() == {key: kept[key] for key in kept if not start <= key < end}
    assert len(kept) - len(follower.contents()) <= 20
    wait_until(lambda: primary.info()["damaged_ranges"] == "0")


def test_a_bad_backup_or_key_changes_nothing(lab, primary, follower):
    lab.run("backup", primary.address, "old.backup")
    follower.wait_version(primary.put(records(2000)))
    restore_id = follower.restore_id()
    lab.run("backup", follower.address, "whole.backup")
    (lab.directory / "cut.backup").write_bytes((lab.directory / "whole.backup").read_bytes()[:-1000])
    other = lab.primary(name="other")
    lab.run("backup", other.address, "foreign.backup")
    cut_off(follower)

    for bad in ("cut.backup", "foreign.backup", "missing.backup", primary.token_file):
        assert lab.run_on(follower, "restore", "--from", bad, expect=None).returncode in (2, 3), bad
    for bad in (other.key_file, primary.token_file):
        lab.run_on(follower, "promote", "--force", "--key-file", bad, expect=2)
    follower.start().wait_state("offline")
    assert follower.contents() == records(2000) and follower.restore_id() == restore_id


@procedure("A stolen key")
def test_a_stolen_key(lab, primary, steps):
    """With a ship that is away throughout, and a second primary that runs on the stolen key."""
    relay, ship = lab.follower(primary, relay=True), lab.follower(primary)
    primary.put(records(2000))
    keep_up(primary, relay, ship)
    restore_id = ship.restore_id()
    ship.stop()
    first = primary.key_file.read_text().partition("\n")[2]
    assert "Rotated" in follow(lab, steps, {"primary": primary}, SAFE=lab.directory)
    assert first in (lab.directory / "root.key").read_text() and first not in primary.key_file.read_text()

    thief = thief_with_the_key(lab, primary).start()
    thief.put({"false": "record"})
    with Load([primary]):
        follow(lab, steps, {"primary": primary}, SAFE=lab.directory)
    keep_up(primary, relay, ship.start())
    ship.stop()
    primary.stop()
    ship.options[ship.options.index("--primary") + 1] += f",{thief.fleet_address}"
    ship.start()
    thief.wait_state("fenced")
    primary.start().wait_state("serving")
    keep_up(primary, relay, ship)
    assert (snapshots(ship), ship.restore_id(), ship.read("false")) == (1, restore_id, None)
