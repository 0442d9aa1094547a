"""Commit IDs: resends, reuse, SINCE and remembered conflicts."""

import pytest

from harness.wire import Wire, fetch

pytestmark = pytest.mark.sanitized


def commit(node, *words):
    return Wire(node.address).call("COMMIT", *words)


def test_an_id_is_for_one_commit_in_either_protocol(lab):
    node = lab.primary(http=True)
    first = commit(node, "ID", "x", "SINCE", 1, "PUT", "a", "1")
    node.kill()
    node.start()
    last = commit(node, "DEL", "absent")
    assert commit(node, "ID", "x", "SINCE", 1, "PUT", "b", "2").startswith(f"IDREUSED {first} ")
    same, other = (
        fetch(
            node,
            "/v1/commit",
            body={"id": "x", "since": 1, "operations": [{"op": "put", "key": "a", "value": value}]},
        )
        for value in "12"
    )
    assert same.json == {"version": first}
    assert (other.status, other.json["error"]) == (422, "IDREUSED")
    assert node.version() == last and node.contents() == {b"a": b"1"}


def test_since_over_http(lab):
    node = lab.primary(http=True)

    def post(**fields):
        return fetch(node, "/v1/commit", body={"operations": [{"op": "del", "key": "a"}], **fields})

    ahead = post(id="x", since=2)
    assert (ahead.status, ahead.json["error"]) == (412, "UNKNOWN")
    for bad in ({"since": 1}, *({"id": "x", "since": value} for value in ("1", -1, 1.5, 2**64, [1], True))):
        assert post(**bad).status == 400, bad
    assert post(id="x", since=1).json == post(id="x", since=1).json == {"version": 2}
    for lacking in {"id": "x"}, {"id": "y", "since": None}, {"id_base64": "eQ=="}:
        refused = post(**lacking)
        assert refused.status == 400 and "an 'id' needs 'since'" in refused.json["message"]
    assert post(id=None, since=None).json == {"version": 3}


def test_an_id_needs_since(primary):
    for words in ["ID", "x", "PUT", "a", "1"], ["ID", "x", "DEL", "SINCE"], ["ID", "x"]:
        assert commit(primary, *words).startswith("ERR ID needs SINCE"), words
    wire = Wire(primary.address)
    wire.call("MULTI")
    wire.call("SET", "b", "1")
    assert wire.call("COMMIT", "ID", "x", "PUT", "a", "1").startswith("ERR ID needs SINCE")
    assert wire.call("EXEC").startswith("EXECABORT")
    assert primary.version() == 1


def test_since_needs_an_id_and_a_number(primary):
    for words in ["SINCE", 1], ["ID", "x", "SINCE", "-1"], ["ID", "x", "SINCE"], ["SINCE", 1, "ID", "x"]:
        assert commit(primary, *words, "PUT", "a", "1").startswith("ERR"), words
    assert primary.version() == 1


def test_a_delayed_copy_of_a_conflict_does_not_succeed(primary):
    booking = ["ID", "x", "SINCE", primary.put({"slot": "other"}), "IFABSENT", "slot", "PUT", "slot", "mine"]
    assert commit(primary, *booking).startswith("CONFLICT")
    primary.call("DEL", "slot")
    for end in primary.kill, primary.stop:
        end()
        assert commit(primary.start(), *booking).startswith("CONFLICT")
    assert primary.contents() == {}


def test_no_resend_applies_twice_across_a_promotion(lab, primary):
    follower = lab.follower(primary)
    load = ["ID", "load", "SINCE", primary.version(), "PUT", "state", "LOADED"]
    commit(primary, *load)
    follower.wait_version(primary.put({"state": "DELIVERED"}))
    follower.stop()
    abandoned = primary.put({"lost": "1"})
    primary.kill()
    lab.run_on(follower, "promote", "--key-file", primary.key_file, "--force")
    for _ in range(2):
        follower.start_as("primary")
        assert commit(follower, *load).startswith("UNKNOWN")
        refusal = commit(follower, "ID", "y", "SINCE", abandoned, "DEL", "state")
        assert refusal.startswith("UNKNOWN") and "in this database's history" in refusal
        assert follower.read("state") == b"DELIVERED"
        assert isinstance(commit(follower, "ID", "z", "SINCE", follower.version(), "PUT", "a", "1"), int)
        follower.stop()


def test_a_restore_from_a_backup_forgets_safely(lab, primary):
    load = ["ID", "load", "SINCE", primary.version(), "PUT", "state", "LOADED"]
    commit(primary, *load)
    primary.put({"state": "DELIVERED"})
    lab.run("backup", primary.address, "backup")
    primary.stop()
    lab.run_on(primary, "restore", "--from", "backup")
    assert commit(primary.start(), *load).startswith("UNKNOWN")
    assert isinstance(commit(primary, "ID", "new", "SINCE", primary.version(), "PUT", "a", "1"), int)
    assert primary.read("state") == b"DELIVERED"
