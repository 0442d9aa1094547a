"""Slices as their operator and a ship's programs see them."""

import json
import os
import shutil
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness import free_address, records, wait_until
from harness.wire import fetch


def cargo(prefix, count=300, seed=1):
    return {prefix.encode() + key: value for key, value in records(count, f"{prefix}{seed}").items()}


def define(lab, primary, *prefixes, name="aurora"):
    words = [word for prefix in prefixes for word in ("--prefix", prefix)]
    lab.run("slice", "set", name, *words, "--address", primary.address)


def board(lab, primary, *options, name="ship", of="aurora", **more):
    token = lab.directory / f"{name}.token"
    lab.run("token", "issue", name, "--slice", of, "--address", primary.address, "-o", token)
    return lab.follower(primary, *options, name=name, token_file=token, **more)


def starts(described):
    return [each["start"] for each in described["ranges"]]


def defined_on(node):
    names = [each["name"] for each in json.loads(node.call("SLICE", "LIST"))]
    return {name: starts(json.loads(node.call("SLICE", "GET", name))) for name in names}


def exported(lab, node, *options):
    lines = map(json.loads, lab.run("export", node.address, *options).stdout.splitlines())
    return {line["key"].encode(): line["value"].encode() for line in lines}


def expect_to_hold(lab, ship, primary, *prefixes):
    ship.wait_version(primary.version())
    wait_until(lambda: starts(ship.status()["slice"]) == list(prefixes), f"the ranges {prefixes}")
    inside = tuple(prefix.encode() for prefix in prefixes)
    assert exported(lab, ship) == {k: v for k, v in primary.contents().items() if k.startswith(inside)}


def expect_outside(node, *words):
    with pytest.raises(redis.ResponseError, match="^OUTSIDE"):
        node.call(*words)


def traces(texts, *paths):
    """Those of the texts that any file there has."""
    files = [file for path in paths for file in (path, *path.rglob("*")) if file.is_file()]
    content = b"".join(file.read_bytes().strip(b"\0") for file in files)
    return [text for text in texts if text in content]


@pytest.fixture
def hq(lab):
    node = lab.primary(http=True)
    node.put(cargo("a/") | cargo("b/") | cargo("c/"))
    define(lab, node, "a/", "c/")
    return node


@pytest.fixture
def secrets(hq):
    """Outside the slice, and too random for any file to pack."""
    values = [os.urandom(20_000) for _ in range(5)]
    hq.put({f"secret/{number}": value for number, value in enumerate(values)})
    return [value[1000:1032] for value in values]


@pytest.fixture
def ship(lab, hq):
    node = board(lab, hq, "--plain-reads", http=True)
    node.wait_state("in_step")
    return node


@pytest.mark.sanitized
def test_a_ship_answers_for_its_ranges_and_for_nothing_else(lab, hq, ship):
    version = hq.put({"a/new": "1", "b/new": "2"})
    expect_to_hold(lab, ship, hq, "a/", "c/")
    assert ship.call("READ", "a/new", "a/none")[2] == [b"1", None]
    for request in (
        "READ b/new", "READ a/new zzz", "RANGE a/ c0", "RANGE a a0 LIMIT 1", "RANGE a/ b REV",
        "GET b/new", "MGET a/new b/new", "EXISTS b/new", "STRLEN b/new", "TYPE b/new", "TTL b/new",
        "GETRANGE b/new 0 1", "KEYS *", "KEYS b/*", "SCAN 0", "SCAN 0 MATCH b/*", "CHANGES 0 a/ c0",
    ):  # fmt: skip
        expect_outside(ship, *request.split())
    assert ship.call("KEYS", "a/n*") == [b"a/new"]
    assert ship.call("PIN")[0] == version
    expect_outside(ship, "AT", version, "READ", "b/new")
    for path in ("/keys/b/new", "/range?start=a&end=z", "/changes?since=0"):
        reply = fetch(ship, "/v1" + path)
        assert (reply.status, json.loads(reply.body)["error"]) == (403, "OUTSIDE")

    assert "only of the slice aurora" in lab.run("export", ship.address).stderr
    assert "outside" in lab.run("export", ship.address, "--start", "a/", expect=6).stderr
    assert exported(lab, ship, "--start", "c/", "--end", "c0") == cargo("c/")


def test_status_and_lists_show_slices(lab, hq, ship):
    assert ship.status()["slice"] == {
        "name": "aurora",
        "ranges": [{"start": "a/", "end": "a0"}, {"start": "c/", "end": "c0"}],
    }
    assert ship.info()["slice"] == "aurora"
    assert "aurora" in lab.run("status", ship.address).stdout
    assert hq.status()["slice"] is None
    assert b'tidemark_slice_ranges{slice="aurora"} 2' in fetch(ship, "/metrics").body
    assert b"tidemark_slices 1" in fetch(hq, "/metrics").body
    lab.run("token", "issue", "depot", hq.address)
    lab.run("token", "revoke", "lost", hq.address)
    ship.stop()
    hq.stop()
    hq.start()
    assert [row["slice"] for row in hq.status()["fleet"]] == ["aurora"]
    assert (
        lab.run("slice", "list", hq.address).stdout
        == 'aurora\n  followers: ship\n  prefix "a/"\n  prefix "c/"\n'
    )
    assert [line.split() for line in lab.run("token", "list", hq.address).stdout.splitlines()[1:]] == [
        ["depot", "(everything)", "valid", "0", "(nothing)"],
        ["join", "(everything)", "valid", "0", "(nothing)"],
        ["lost", "(everything)", "revoked", "0", "(unknown)"],
        ["ship", "aurora", "valid", "1", "(nothing)"],
    ]


def test_ranges_are_taken_as_typed_and_mistakes_are_refused(lab, hq, ship):
    def ranges_after(*words):
        lab.run("slice", "set", "x", "--address", hq.address, *words)
        return json.loads(lab.run("slice", "list", hq.address, "--json").stdout)[1]["ranges"]

    assert ranges_after(*"--range b d --range a c --range z y --range k k --prefix b".split()) == [
        {"start": "a", "end": "d"}
    ]
    assert ranges_after("--range", "", "a", "--range", "t", "") == [
        {"start": "", "end": "a"},
        {"start": "t", "end": ""},
    ]
    assert ranges_after("--prefix", "{}") == [{"start": "{}", "end": "{~"}]
    assert ranges_after("--prefix", "[a,b]") == [{"start": "[a,b]", "end": "[a,b^"}]
    assert ranges_after("--prefix", "\x7f") == [{"start": "\x7f", "end_base64": "gA=="}]
    assert ranges_after() == []
    for words, complaint in (
        (("slice", "set", "x", "--prefix", ""), "is empty"),
        (("slice", "set", "x", "--range", "a"), "a value must come"),
        (("slice", "set", "x", "--range="), "a value must come"),
        (("slice", "set", "x y", "--prefix", "a"), "letters, digits"),
        (("slice", "set", "x", *(f"--prefix={n}/" for n in range(257))), "at most 256"),
        (("slice", "remove", "y"), "no slice named y"),
        (("token", "issue", "t", "--slice", "y"), "no slice named y"),
        (("token", "issue", "t", "--slice", ""), "letters, digits"),
    ):
        assert complaint in lab.run(*words, "--address", hq.address, expect=2).stderr
    lab.run("slice", "set", "aurora", "--prefix", "b/", "--address", ship.address, expect=6)
    assert defined_on(hq) == {"aurora": ["a/", "c/"], "x": []}


def test_two_thousand_slices_reach_a_new_relay_and_no_more_are_taken(lab, primary):
    prefixes = [word for number in range(256) for word in ("PREFIX", f"{number}/")]
    with primary.client().pipeline(transaction=False) as pipeline:
        for number in range(2000):
            pipeline.execute_command("SLICE", "SET", f"s{number}", *prefixes[: 512 if number < 50 else 2])
        pipeline.execute()
    with pytest.raises(redis.ResponseError, match="at most 2000 slices"):
        primary.call("SLICE", "SET", "more")
    primary.call("SLICE", "REMOVE", "s7")
    primary.call("SLICE", "SET", "more")
    relay = lab.follower(primary, relay=True)
    wait_until(lambda: relay.status()["slices"] == 2000)
    assert len(starts(json.loads(relay.call("SLICE", "GET", "s0")))) == 256


def test_a_change_reaches_pins_and_changes(lab, hq, ship):
    before = ship.call("PIN")[0]
    with ThreadPoolExecutor() as pool:
        blocked = pool.submit(ship.client().execute_command, "CHANGES", before, "c/", "c0", "BLOCK", 50_000)
        ship.wait_version(hq.put({"a/new": "1"}))
        define(lab, hq, "a/", "b/")
        assert str(blocked.exception()).startswith("OUTSIDE")
    expect_to_hold(lab, ship, hq, "a/", "b/")
    assert len(ship.call("AT", before, "RANGE", "c/", "c0")[2]) == 600
    expect_outside(ship, "AT", before, "RANGE", "b/", "b0")
    for _ in range(2):
        expect_outside(ship, "CHANGES", before, "b/", "b0")
        assert "a/new" in str(ship.call("CHANGES", before, "a/", "a0"))
        assert min(cargo("b/")).decode() in str(ship.call("CHANGES", 0, "b/", "b0"))
        ship.kill()
        ship.start().wait_version(hq.put({"a/later": "2"}))


def test_a_range_that_was_added_without_a_commit_is_not_missed_for_good(lab, hq, ship):
    version = ship.version()
    define(lab, hq, "a/", "b/")
    expect_to_hold(lab, ship, hq, "a/", "b/")
    assert ship.call("CHANGES", version, "b/", "b0")[0] == version
    later = hq.put({"a/new": "1"})
    ship.wait_version(later)
    expect_outside(ship, "CHANGES", version, "b/", "b0")
    assert "a/new" in str(ship.call("CHANGES", version, "a/", "a0"))
    assert ship.call("CHANGES", later, "b/", "b0")[0] == later


def test_a_change_without_a_commit_is_sent_to_a_second_computer_once(lab, hq):
    bridge = board(lab, hq, relay=True)
    hold = board(lab, hq, "--source", bridge.fleet_address, name="hold")
    expect_to_hold(lab, hold, hq, "a/", "c/")
    define(lab, hq, "a/", "b/")
    expect_to_hold(lab, hold, hq, "a/", "b/")
    hold.wait_version(hq.put({"a/new": "1"}))
    assert hold.status()["fleet_bytes_received"] < 2 * bridge.status()["fleet_bytes_received"]


def test_a_removed_slices_tokens_get_nothing_though_its_name_returns(lab, hq, ship):
    relay = lab.follower(hq, relay=True)
    lab.run("delta", "ticket", ship.address, "ticket")
    lab.run("slice", "remove", "aurora", hq.address)
    define(lab, hq, "b/")
    wait_until(lambda: defined_on(relay) == {"aurora": ["b/"]})
    version = hq.put({"a/new": "1"})
    token = lab.directory / "ship.token"
    for node in (ship, lab.follower(hq, "--source", relay.fleet_address, token_file=token)):
        wait_until(lambda node=node: "has been removed" in node.status()["state_reason"])
        assert node.status()["version"] < version
    assert "removed" in lab.run("delta", "make", hq.address, "ticket", "delta", expect=2).stderr
    assert "slice_removed" in lab.run("token", "list", hq.address).stdout

    ship.stop()
    lab.run("token", "issue", "ship", "--slice", "aurora", hq.address, "-o", token)
    ship.options += ["--convert-to", "aurora"]
    expect_to_hold(lab, ship.start(), hq, "b/")


def test_a_slice_never_passes_for_the_database(lab, hq):
    lab.run("slice", "set", "aurora", "--range", "", "", "--address", hq.address)
    ship = board(lab, hq, relay=True)
    ship.wait_state("in_step")
    whole = lab.follower(hq, "--source", ship.fleet_address)
    wait_until(lambda: "only a slice" in whole.status()["state_reason"])
    lab.run("delta", "ticket", whole.address, "whole.ticket")
    assert "only a slice" in lab.run("delta", "make", ship.address, "whole.ticket", "d", expect=2).stderr
    lab.run("delta", "make", hq.address, "whole.ticket", "d", "--slice", "aurora", expect=2)
    lab.run("delta", "ticket", ship.address, "ship.ticket")
    lab.run("delta", "make", hq.address, "ship.ticket", "d")
    lab.run("delta", "apply", whole.address, "d", expect=2)
    lab.run("backup", ship.address, "ship.backup")
    for node in (whole, ship, hq):
        node.stop()

    def expect_refusal(node, *words):
        assert "only the slice aurora" in lab.run_on(node, *words, expect=2).stderr

    expect_refusal(hq, "restore", "--from", "ship.backup", "--force")
    expect_refusal(ship, "promote", "--key-file", hq.key_file, "--force", "--abandon")
    members = f"{ship.fleet_address},{hq.fleet_address}"
    serving = ("primary", "--listen", ship.address, "--fleet-listen", ship.fleet_address)
    expect_refusal(ship, *serving, "--group", "g", "--members", members, "--key-file", hq.key_file)
    assert not ship.key_file.exists()
    shutil.copy(hq.key_file, ship.key_file)
    expect_refusal(ship, *serving)
    expect_refusal(ship, "restore", "--force")
    ship.key_file.unlink()
    expect_to_hold(lab, ship.start(), wait_to_serve(hq.start()), "")


def wait_to_serve(primary):
    primary.wait_state("serving")
    return primary


def test_a_diff_never_takes_a_slices_edge_for_deleted_keys(lab, hq, ship):
    lab.run("backup", ship.address, "ship.backup")
    lab.run("backup", hq.address, "hq.backup")
    assert "outside" in lab.run("diff", hq.address, "ship.backup", expect=6).stderr
    assert "outside" in lab.run("diff", ship.address, "hq.backup", expect=6).stderr
    hq.put({"a/new": "1", "b/new": "2"})
    undo = lab.run("diff", hq.address, "ship.backup", "--start", "a/", "--end", "a0").stdout
    assert [json.loads(line)["key"] for line in undo.splitlines()] == ["a/new"]


def test_a_ship_without_a_link_is_seeded_and_updated_by_files(lab, hq, secrets):
    define(lab, hq, "unheard-of/", name="borealis")
    relay = lab.follower(hq, relay=True)
    relay.wait_state("in_step")
    wait_until(lambda: len(defined_on(relay)) == 2)
    lab.run("backup", relay.address, "seed", "--slice", "aurora")
    ship = board(lab, hq, source=free_address(), start=False)
    lab.run_on(ship, "restore", "--from", "seed")
    expect_to_hold(lab, ship.start(), hq, "a/", "c/")
    empty = board(lab, hq, name="empty", source=free_address())

    hq.put(cargo("a/", 50, seed=2) | cargo("b/", 50, seed=2))
    define(lab, hq, "a/", "b/")
    for node, maker in ((ship, hq), (empty, ship)):
        lab.run("delta", "ticket", node.address, "ticket")
        lab.run("delta", "make", maker.address, "ticket", f"{node.name}.delta", "--slice", "aurora")
        lab.run("delta", "apply", node.address, f"{node.name}.delta")
    expect_to_hold(lab, ship, hq, "a/", "b/")
    assert empty.status()["root_hash"] == ship.status()["root_hash"]

    lab.run("backup", ship.address, "own")
    ship.stop()
    lab.run_on(ship, "restore", "--from", "own")
    expect_to_hold(lab, ship.start(), hq, "a/", "b/")
    ship.kill()
    files = [lab.directory / name for name in ("seed", "ship.delta", "empty.delta", "own")]
    assert not traces([*secrets, b"unheard-of"], ship.directory, ship.state_dir, *files)


def test_a_whole_follower_is_turned_into_a_slice(lab, hq, secrets):
    define(lab, hq, "unheard-of/", name="borealis")
    token = lab.directory / "ship.token"
    lab.run("token", "issue", "whole", hq.address, "-o", token)
    ship = lab.follower(hq, name="ship", token_file=token)
    ship.wait_version(version := hq.version())
    wait_until(lambda: "borealis" in defined_on(ship))
    restore_id = ship.restore_id()
    ship.stop()
    outside = [*secrets, b"unheard-of"]
    assert traces(outside, ship.directory) == outside

    assert "another name" in lab.run("token", "issue", "whole", "--slice", "aurora", hq.address).stderr
    lab.run("token", "issue", "ship", "--slice", "aurora", hq.address, "-o", token)
    lab.run("token", "revoke", "whole", hq.address)
    ship.options += ["--convert-to", "aurora"]
    hq.stop()
    with pytest.raises(redis.BusyLoadingError):
        ship.start().version()
    ship.kill()
    assert not traces(outside, ship.directory, ship.state_dir)
    ship.start()
    expect_to_hold(lab, ship, wait_to_serve(hq.start()), "a/", "c/")
    assert ship.version() >= version and ship.restore_id() == restore_id
    ship.kill()
    assert not traces(outside, ship.directory, ship.state_dir)


def test_a_wrong_token_erases_nothing(lab, hq, ship):
    define(lab, hq, "b/", name="borealis")
    depot = lab.follower(hq)
    depot.wait_version(hq.version())
    lab.run("token", "issue", "other", "--slice", "borealis", hq.address, "-o", "other.token")
    lab.run("token", "issue", "whole", hq.address, "-o", "whole.token")
    contents = hq.contents()
    hq.stop()
    for node, token, more in (
        (ship, "other.token", ()),
        (ship, "other.token", ("--convert-to", "aurora")),
        (ship, "whole.token", ()),
        (depot, "other.token", ("--convert-to", "everything")),
    ):
        node.stop()
        words = node.command()[1:]
        words[words.index("--token-file") + 1] = token
        assert "Check --token-file" in lab.run(*words, *more, expect=2).stderr
        node.start().wait_version(1)
    assert exported(lab, ship) == cargo("a/") | cargo("c/")
    assert depot.contents() == contents

    ship.stop()
    shutil.copy(lab.directory / "whole.token", lab.directory / "ship.token")
    ship.options += ["--convert-to", "everything"]
    ship.start().wait_version(wait_to_serve(hq.start()).version())
    assert ship.contents() == contents


def ticket_file(content, envelope=1):
    wrapped = b"TIDETCKT" + struct.pack("<I", envelope) + content
    crc = 0xFFFFFFFF
    for byte in wrapped:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return wrapped + struct.pack("<I", crc ^ 0xFFFFFFFF)


def test_a_ticket_gets_no_more_than_its_token_may_have(lab, hq):
    def answer(ticket, *options, expect=2):
        (lab.directory / "ticket").write_bytes(ticket)
        return lab.run("delta", "make", hq.address, "ticket", "delta", *options, expect=expect).stderr

    own = board(lab, hq, source=free_address()).call("TICKET")
    whole = lab.follower(hq, source=free_address()).call("TICKET")
    signed = own.index(b"encrypt\n-----BEGIN") - 64
    everything, signature = own[12 : signed - 8], own[signed:-4]
    assert ticket_file(own[12:-4], envelope=2) == own
    assert "was changed" in answer(ticket_file(everything + signature))
    assert "was changed" in answer(ticket_file(whole[12 : signed - 8 + 64] + signature[64:]))
    assert "not signed" in answer(ticket_file(everything))
    assert "not signed" in answer(ticket_file(everything + bytes(32)))
    assert "not signed" in answer(ticket_file(everything + bytes(8), envelope=2))
    assert "other keys" in answer(whole, "--slice", "aurora")
    assert not (lab.directory / "delta").exists()
    answer(own, expect=0)
    assert "bearer" in answer(whole)
    answer(whole, "--slice", "everything", expect=0)
    answer(ticket_file(everything), "--trust", expect=0)

    lab.run("token", "revoke", "ship", hq.address)
    assert "revoked" in answer(own)
    lab.run("slice", "remove", "aurora", hq.address)
    assert "not signed" in answer(ticket_file(everything))


def test_a_slices_token_erases_nothing_that_may_be_the_only_copy(lab, hq):
    ship = board(lab, hq, start=False)
    contents = hq.contents()
    hq.stop()
    key = hq.key_file.rename(lab.directory / "key")
    ship.directory, ship.state_dir = hq.directory, hq.state_dir
    assert "is not erased" in lab.refusal_to_start(ship)
    key.rename(hq.key_file)
    assert wait_to_serve(hq.start()).contents() == contents


def test_definitions_outlast_a_crash_a_lost_folder_and_a_restore(lab, hq):
    lab.run("backup", hq.address, "backup")
    define(lab, hq, "a/")
    hq.kill()
    shutil.rmtree(hq.directory / "slices")
    assert defined_on(hq.start()) == {"aurora": ["a/"]}
    hq.stop()
    lab.run_on(hq, "restore", "--from", "backup", "--force")
    assert defined_on(hq.start()) == {"aurora": ["a/"]}

    spare = lab.member("spare")
    spare.fleet_address = hq.fleet_address
    hq.stop()
    spare.directory.mkdir()
    shutil.copy(hq.key_file, spare.key_file)
    lab.run_on(spare, "restore", "--from", "backup", "--force")
    spare.confirms_at_start = False
    assert defined_on(spare.start()) == {"aurora": ["a/", "c/"]}
    assert "change of a slice" in spare.status()["state_reason"]


def test_an_archive_keeps_the_latest_definitions_and_takes_no_slice(lab, hq, ship):
    assert "only a slice" in lab.run("archive", ship.address, "of-ship", expect=2).stderr
    archiver = lab.archiver(hq)
    first = archiver.reach(hq.version())
    define(lab, hq, "b/")
    archiver.reach(hq.put({"a/new": "1"}))
    for at in ((), ("--at", first)):
        copy = lab.follower(hq, source=free_address(), start=False)
        lab.run_on(copy, "restore", "--from", archiver.directory, *at)
        assert defined_on(copy.start()) == {"aurora": ["b/"]}


@pytest.mark.parametrize("relays", [True, False])
def test_a_promoted_follower_learns_the_definitions_that_it_missed(lab, hq, relays):
    heir = lab.follower(hq, relay=True)
    both = f"{hq.fleet_address},{heir.fleet_address}"
    depot = lab.follower(hq, relay=relays, source=both)
    ship = board(lab, hq, source=both)
    for node in (depot, ship, heir):
        node.wait_state("in_step")
    heir.stop()
    define(lab, hq, "b/")
    wait_until(lambda: defined_on(depot) == {"aurora": ["b/"]})
    hq.kill()
    lab.run_on(heir, "promote", "--key-file", hq.key_file, "--force")
    depot.stop()
    assert defined_on(heir.start_as("primary")) == {"aurora": ["b/"]}
    expect_to_hold(lab, ship, wait_to_serve(heir), "b/")


@pytest.fixture
def ship_ahead_of_the_heir(lab, hq):
    """Only the ship has the lost primary's last commit and definition."""
    heir = lab.follower(hq, relay=True)
    ship = board(lab, hq, source=f"{hq.fleet_address},{heir.fleet_address}")
    for node in (heir, ship):
        node.wait_version(hq.version())
    wait_until(lambda: defined_on(heir))
    heir.stop()
    define(lab, hq, "a/", "b/")
    hq.call("COMMIT", "PUT", "a/doomed", "1", "DEL", min(cargo("a/")))
    expect_to_hold(lab, ship, hq, "a/", "b/")
    hq.kill()
    return ship, heir


def test_a_promotion_learns_a_definition_from_its_ship(lab, hq, ship_ahead_of_the_heir):
    ship, heir = ship_ahead_of_the_heir
    lab.run_on(heir, "promote", "--key-file", hq.key_file, "--force", "--abandon")
    assert defined_on(heir.start_as("primary")) == {"aurora": ["a/", "b/"]}
    expect_to_hold(lab, ship, wait_to_serve(heir), "a/", "b/")


def test_keys_that_a_ship_never_had_are_not_saved_as_deleted(lab, hq, ship_ahead_of_the_heir):
    ship, heir = ship_ahead_of_the_heir
    ship.stop()
    lab.run_on(heir, "promote", "--key-file", hq.key_file, "--force", "--patience", "1s")
    wait_to_serve(heir.start_as("primary"))
    define(lab, heir, "a/", "c/")  # as the heir has it, which must now outrank the ship's
    expect_to_hold(lab, ship.start(), heir, "a/", "c/")
    before = heir.contents()
    lab.run("import", heir.address, ship.status()["abandoned_file"])
    del before[min(cargo("a/"))]
    assert heir.contents() == before | {b"a/doomed": b"1"}


def test_abandoned_records_stop_a_ship_without_a_mark_but_not_one_whose_mark_is_damaged(lab, primary):
    primary.put(cargo("a/"))
    define(lab, primary, "a/")
    ship = board(lab, primary)
    expect_to_hold(lab, ship, primary, "a/")
    ship.stop()
    mark, abandoned = ship.directory / "slice", ship.directory / "abandoned" / "1.jsonl"
    abandoned.parent.mkdir()
    abandoned.write_text('{"key":"a/1","value":"1"}\n')
    sound = mark.read_bytes()
    mark.unlink()
    assert "move it off this machine" in lab.refusal_to_start(ship)
    mark.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    expect_to_hold(lab, ship.start(), primary, "a/")
    assert mark.read_bytes() == sound and abandoned.exists() and ship.info()["snapshots_applied"] == "0"


@pytest.mark.parametrize("through_a_relay", [False, True])
def test_a_ship_that_missed_the_promotion_does_not_regain_a_range(lab, hq, through_a_relay):
    heir = lab.follower(hq, relay=True)
    sources = f"{hq.fleet_address},{heir.fleet_address}"
    ashore = [heir, lab.follower(hq, relay=True, source=sources)] if through_a_relay else [heir]
    ship, sister = (board(lab, hq, name=name, source=sources) for name in ("ship", "sister"))
    for node in (ship, sister):
        expect_to_hold(lab, node, hq, "a/", "c/")
    for node in ashore:
        node.wait_version(hq.version())
    wait_until(lambda: all(map(defined_on, ashore)))
    for node in (sister, *ashore):
        node.stop()
    define(lab, hq, "a/")
    expect_to_hold(lab, ship, hq, "a/")
    ship.stop()
    hq.kill()
    lab.run_on(heir, "promote", "--key-file", hq.key_file, "--force", "--patience", "1s")
    secret = os.urandom(20_000)
    version = wait_to_serve(heir.start_as("primary")).put({"c/secret": secret})
    source = ashore[-1].start() if through_a_relay else heir
    for node in (ship, sister):
        node.options += ["--source", source.fleet_address]

    # The limit: while no node that runs has heard of the change, the earlier definition holds.
    sister.start().wait_version(version)
    assert sister.call("READ", "c/secret")[2] == [secret]

    for node in (ship.start(), sister):
        expect_to_hold(lab, node, heir, "a/")
    ship.kill()
    assert not traces([secret[1000:1032]], ship.directory)
    for node in (sister, *ashore):
        node.stop()
    assert defined_on(heir.start()) == {"aurora": ["a/"]}


def test_a_definition_outlasts_the_primary_of_a_pair_that_confirmed_it(lab):
    pair = lab.pair()
    primary, (standby,) = pair.primary(), pair.standbys()
    primary.put(cargo("a/") | cargo("b/"))
    define(lab, primary, "a/")
    define(lab, primary, "b/", name="gone")
    ship = board(lab, standby, source=pair.fleet_address)
    expect_to_hold(lab, ship, primary, "a/")
    primary.call("SLICE", "REMOVE", "gone")
    primary.call("SLICE", "SET", "aurora", "PREFIX", "b/")
    primary.kill()
    lab.run("takeover", standby.address)
    assert defined_on(standby) == {"aurora": ["b/"]}
    expect_to_hold(lab, ship, standby, "b/")

    define(lab, standby, "a/", "b/")
    primary.start()
    pair.wait_whole()
    standby.kill()
    assert defined_on(primary) == {"aurora": ["a/", "b/"]}


def test_definitions_outlast_the_wiping_of_every_member_in_turn(lab):
    group = lab.pair(size=3)
    define(lab, group.primary(), "a/")
    key = shutil.copy(group.members[0].key_file, lab.directory / "key")
    for member in group.members:
        member.kill()
        shutil.rmtree(member.directory)
        shutil.rmtree(member.state_dir)
        if "--key-file" not in member.options:
            member.options += ["--key-file", str(key)]
        member.start()
        group.wait_whole()
        assert (member.directory / "slices").exists()
    assert defined_on(group.primary()) == {"aurora": ["a/"]}


def test_a_pair_without_its_standby_confirms_no_definition(lab):
    pair = lab.pair()
    primary, (standby,) = pair.primary(), pair.standbys()
    standby.kill()
    with pytest.raises(redis.ResponseError, match="majority"):
        primary.call("SLICE", "SET", "aurora", "PREFIX", "a/")


def test_turning_into_a_slice_erases_what_had_arrived_of_a_transfer(lab, hq):
    values = [os.urandom(20_000) for _ in range(200)]
    hq.put({f"0secret/{number}": value for number, value in enumerate(values)})
    outside = [value[1000:1032] for value in values]
    token = lab.directory / "ship.token"
    lab.run("token", "issue", "whole", hq.address, "-o", token)
    ship = lab.follower(hq, "--max-rate", "50kB", name="ship", token_file=token)
    wait_until(lambda: traces(outside, ship.directory / "inbox"), "a part of the snapshot")
    ship.kill()
    lab.run("token", "issue", "ship", "--slice", "aurora", hq.address, "-o", token)
    hq.kill()
    ship.start().wait_state("loading")
    ship.stop()
    assert not traces(outside, ship.directory, ship.state_dir)


def test_a_slices_backup_does_not_replace_a_primary_whose_key_is_elsewhere(lab, hq):
    lab.run("backup", hq.address, "seed", "--slice", "aurora")
    contents = hq.contents()
    hq.stop()
    key = hq.key_file.rename(lab.directory / "key")
    assert "only the slice aurora" in lab.run_on(hq, "restore", "--from", "seed", expect=2).stderr
    key.rename(hq.key_file)
    assert wait_to_serve(hq.start()).contents() == contents
