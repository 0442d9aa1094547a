"""A group as its operator sees it: real processes, and a real etcd."""

import base64
import shutil
import signal
import subprocess
import threading
import time
from contextlib import contextmanager

import pytest
import redis

from harness import BINARY, free_address, records, wait_until
from harness.wire import fetch


@contextmanager
def counting(group):
    """Commits 1, 2, 3 ... to one key, each on condition of the last, wherever the primary is."""
    stop, versions, failures, last_to_answer = threading.Event(), [], [], []

    def commit(number):
        condition = ("IF", "count", number - 1) if number > 1 else ("IFABSENT", "count")
        while True:
            for member in sorted(group.members, key=lambda member: member not in last_to_answer):
                client = redis.Redis("127.0.0.1", member.port, socket_timeout=2)
                try:
                    version = client.execute_command(
                        "COMMIT", "ID", number, "SINCE", 1, *condition, "PUT", "count", number
                    )
                    last_to_answer[:] = [member]
                    return version
                except (redis.ConnectionError, redis.TimeoutError, redis.ReadOnlyError):
                    pass
                except redis.ResponseError as error:
                    assert str(error).startswith("TIMEOUT"), error
            assert not stop.wait(0.02)

    def count():
        try:
            while not pause.is_set():
                versions.append(commit(len(versions) + 1))
        except AssertionError as failure:
            failures.append(failure)

    def go_on():
        goal = len(versions) + 20
        wait_until(lambda: failures or len(versions) >= goal, "commits")
        assert not failures

    pause, thread = threading.Event(), threading.Thread(target=count)
    thread.start()
    try:
        go_on()
        yield go_on
        go_on()
        pause.set()
        thread.join(60)
    finally:
        pause.set()
        stop.set()
        thread.join()
    assert not failures and versions == sorted(set(versions))
    assert group.primary().read("count") == b"%d" % len(versions)


def expect_level(group, *others):
    version = group.primary().put({"level": "1"})
    for node in *group.members, *others:
        node.wait_version(version)
        assert node.contents() == group.primary().contents()


@pytest.mark.sanitized
@pytest.mark.parametrize("fault", ["kill", "freeze", "stop"])
def test_a_standby_takes_over_and_the_old_primary_rejoins(lab, group, fault):
    depot = lab.follower(group)
    depot.wait_state("in_step")
    restore_id = depot.restore_id()
    with counting(group) as go_on:
        for _ in range(2):
            old = group.primary()
            term = int(old.info()["term"])
            if fault == "freeze":
                old.process.send_signal(signal.SIGSTOP)
                wait_until(old.is_frozen)
            else:
                getattr(old, fault)()
            assert int(group.primary().info()["term"]) > term
            go_on()
            old.process.send_signal(signal.SIGCONT) if old.process else old.start()
            group.wait_whole()
            assert old.info()["role"] == "standby"
    expect_level(group, depot)
    assert (depot.info()["snapshots_applied"], depot.restore_id()) == ("1", restore_id)
    assert {member.info()["restore_id"] for member in group.members} == {"0"}


def test_ids_revocations_and_absent_ships_outlive_the_primary(lab, group):
    old = group.primary()
    lab.run("token", "issue", "thief", group.standbys()[0].address, "-o", "thief.token")
    ship = lab.follower(group, name="ship")
    seen = old.put({"seen": "1"})
    wait_until(lambda: ("ship", seen) in [(row["name"], row["version"]) for row in old.status()["fleet"]])
    ship.kill()
    lab.run("token", "revoke", "thief", old.address)
    version = old.call("COMMIT", "ID", "once", "SINCE", 1, "PUT", "a", "1")
    time.sleep(5)  # Standbys are told of the followers every 2 s.
    old.kill()

    new = group.primary()
    assert new.call("COMMIT", "ID", "once", "SINCE", 1, "PUT", "a", "1") == version
    assert "revoked" in lab.run("token", "issue", "thief", new.address, expect=2).stderr
    wait_until(lambda: ("ship", "absent") in [(row["name"], row["state"]) for row in new.status()["fleet"]])


@pytest.mark.sanitized
def test_a_switchover_goes_to_the_member_that_is_named(lab, group):
    with counting(group) as go_on:
        for _ in range(3):
            heir, other = group.standbys()
            assert heir.name in lab.run("switchover", other.address, "--to", heir.name).stderr
            assert group.primary() is heir
            go_on()
            group.wait_whole()
        lab.run("switchover", heir.address)
        assert group.primary() is not heir
    assert "m9" in lab.run("switchover", group.primary().address, "--to", "m9", expect=2).stderr


def test_a_standby_says_where_the_primary_is(lab, group):
    primary, standby = group.primary(), group.standbys()[0]
    standby.wait_version(primary.put({"a": "1"}))
    assert standby.read("a") == b"1"
    with pytest.raises(redis.ReadOnlyError, match=primary.address):
        standby.put({"a": "2"})
    assert standby.call("ROLE")[:3] == [b"slave", b"127.0.0.1", primary.port]
    role, _, standbys = primary.call("ROLE")
    assert (role, {int(port) for _, port, _ in standbys}) == (b"master", {s.port for s in group.standbys()})
    for member in group.members:
        found = member.call("SENTINEL", "GET-MASTER-ADDR-BY-NAME", group.NAME)
        assert found == [b"127.0.0.1", b"%d" % primary.port]
        assert member.call("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "south") is None
        assert fetch(member, "/primaryz").status == (200 if member is primary else 503)

    commit = {"operations": [{"op": "put", "key": "a", "value": "2"}]}
    answer = fetch(standby, "/v1/commit", body=commit)
    assert (answer.status, answer.headers["Location"]) == (307, f"http://{primary.http_address}/v1/commit")
    assert primary.read("a") == b"1"
    assert "Group north, term" in lab.run("status", standby.address).stdout
    assert "UNREACHABLE" not in lab.run("status", primary.address).stdout


def test_a_primary_that_steps_down_closes_its_clients_and_tells_subscribers(lab, group):
    old = group.primary()
    client = redis.Connection("127.0.0.1", old.port, socket_timeout=60)
    client.send_command("PING")
    client.read_response()
    listeners = [member.client().pubsub() for member in group.members]
    for listener in listeners:
        listener.subscribe("+switch-master")
        assert listener.get_message(timeout=60)["type"] == "subscribe"
    lab.run("switchover", old.address)
    with pytest.raises(redis.ConnectionError):
        client.read_response()
    news = f"north 127.0.0.1 {old.port} 127.0.0.1 {group.primary().port}".encode()
    for listener in listeners:
        wait_until(lambda: listener.get_message(timeout=60)["data"] == news)


def test_after_role_a_read_rests_on_a_majority_and_not_on_the_lease(lab, group):
    primary, standbys = group.primary(), group.standbys()
    version = primary.put({"a": "1"})
    client = redis.Connection("127.0.0.1", primary.port, socket_timeout=60)
    reads = [["READ", "a"]] * 100
    client.send_packed_command(client.pack_commands([["ROLE"], *reads, ["SET", "a", "2"], ["READ", "a"]]))
    assert client.read_response()[0] == b"master"
    assert [client.read_response() for _ in reads] == [[version, 0, [b"1"]]] * len(reads)
    client.read_response()
    assert client.read_response() == [version + 1, 0, [b"2"]]

    for standby in standbys:
        standby.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: all(standby.is_frozen() for standby in standbys))
    client.send_command("READ", "a")
    with pytest.raises(redis.BusyLoadingError):
        client.read_response()
    for standby in standbys:
        standby.process.send_signal(signal.SIGCONT)


def test_a_wait_that_began_on_the_primary_is_not_answered_by_a_standby(lab, group):
    old = group.primary()
    waiting = redis.Connection("127.0.0.1", old.port, socket_timeout=60)
    waiting.send_packed_command(waiting.pack_commands([["PING"], ["WAITVERSION", old.version() + 5, 60_000]]))
    waiting.read_response()
    lab.run("switchover", old.address)
    for _ in range(10):
        group.primary().put({"a": "1"})
    with pytest.raises(redis.BusyLoadingError, match="stopped being the primary"):
        waiting.read_response()


def test_a_running_fleet_becomes_a_group_without_a_reload(lab):
    primary = lab.primary(name="m1")
    primary.put(records(5000))
    depot, heir = lab.follower(primary), lab.follower(primary, name="m2")
    for node in depot, heir:
        node.wait_version(primary.version())
    restore_ids = depot.restore_id(), heir.restore_id()
    group = lab.group(size=0)
    for node in primary, heir:
        node.stop()
    group.found(primary)
    group.enlist(heir, "--key-file", group.key_file)
    group.join("m3")
    group.wait_whole()
    expect_level(group, depot)
    assert (heir.info()["snapshots_applied"], depot.info()["snapshots_applied"]) == ("0", "1")
    assert (depot.restore_id(), heir.restore_id()) == restore_ids


@pytest.mark.parametrize("name", ["a new one", "the same"])
def test_a_lost_member_is_replaced_under_load(lab, group, name):
    with counting(group) as go_on:
        lost = group.primary()
        lost.kill()
        shutil.rmtree(lost.directory)
        shutil.rmtree(lost.state_dir)
        go_on()
        if name == "the same":
            lost.options += [] if "--key-file" in lost.options else ["--key-file", str(group.key_file)]
            lost.start()
        else:
            group.members.remove(lost)
            lab.run("group", "remove", lost.name, "--address", group.standbys()[0].address)
            group.join("m4")
        group.wait_whole()
        group.primary().kill()
    assert group.primary().info()["group_members"] == "3"


def test_without_a_majority_nothing_is_committed_or_read_from_a_primary(lab, group):
    last, others = group.primary(), group.standbys()
    last.put({"a": "1"})
    for member in others:
        member.kill()
    wait_until(lambda: last.info()["group_has_majority"] == "0")
    assert "majority" in wait_until(lambda: last.info()["state_reason"])
    assert fetch(last, "/primaryz").status == 503
    assert last.call("SENTINEL", "GET-MASTER-ADDR-BY-NAME", group.NAME) is None
    with pytest.raises(redis.RedisError, match="majority"):
        last.put({"a": "2"})
    others[0].start()
    wait_until(lambda: "takeover --force" in last.info()["state_reason"])
    with pytest.raises(redis.RedisError, match="majority"):
        last.put({"a": "2"})
    lab.run("takeover", last.address, "--force")
    assert group.primary().read("a") == b"1"


def test_a_group_that_has_lost_its_majority_is_founded_again(lab, group):
    depot, version = lab.follower(group), group.primary().put({"a": "1"})
    last = group.standbys()[0]
    for node in depot, last:
        node.wait_version(version)
    lost = [member for member in group.members if member is not last]
    for member in lost:
        member.kill()
        shutil.rmtree(member.directory)
    wait_until(lambda: "majority is gone" in last.info()["state_reason"])
    depot.stop()
    refused = lab.run_on(
        depot, "promote", "--force", "--key-file", group.key_file, "--patience", "2s", expect=6
    )
    assert f'the standby at "{last.fleet_address}" is still running' in refused.stderr
    depot.start()
    last.stop()
    assert "--force" in lab.run_on(last, "restore", expect=2).stderr
    lab.run_on(last, "restore", "--force", "--patience", "1s")
    group.etcd.servers[0].post("kv/deleterange", key=base64.b64encode(b"/tidemark/north").decode())
    last.start()
    for member in lost:
        group.members.remove(member)
        group.enlist(member, "--key-file", group.key_file)
    group.wait_whole()
    lab.run("token", "confirm", "--address", last.address)
    expect_level(group, depot)
    assert depot.read("a") == b"1"


def test_without_etcd_commits_go_on_and_a_takeover_waits(lab, group):
    with counting(group) as go_on:
        group.etcd.kill()
        old = group.primary()
        assert group.etcd.urls in wait_until(lambda: old.info()["group_etcd_trouble"])
        go_on()
        old.kill()
        others = [member for member in group.members if member is not old]
        wait_until(lambda: all(member.info()["group_primary"] == "" for member in others))
        group.etcd.start()


@pytest.mark.parametrize("backup", ["old", "empty"])
def test_an_etcd_that_has_gone_back_costs_no_commit(lab, group, backup):
    data, saved = group.etcd.servers[0].directory, lab.directory / "etcd.saved"
    with counting(group) as go_on:
        group.etcd.kill()
        shutil.copytree(data, saved)
        group.etcd.start()
        for _ in range(2):
            lab.run("switchover", group.primary().address)
            group.wait_whole()
        group.etcd.kill()
        shutil.rmtree(data)
        if backup == "old":
            saved.rename(data)
        group.etcd.start()
        go_on()
        group.primary().kill()


def test_a_member_s_directory_does_not_run_alone(lab, group):
    member = group.primary()
    member.stop()
    member.options = []
    assert "group" in lab.refusal_to_start(member)


@pytest.mark.parametrize(
    "words, said",
    [
        ("--etcd http://127.0.0.1:1", "--group"),
        ("--group g", "--members with every member's fleet address, or --etcd"),
        ("--members a:1,b:1", "--group"),
        ("--trust-disk", "--group"),
        ("--group= --members a:1,b:1", "a group's name"),
        ("--group g --members a:1,b:1 --etcd http://127.0.0.1:1", "lacks this member's fleet address"),
        ("--group g --members a:1,b:1 --etcd-ca primary/join.token", "requires --etcd"),
        ("--group g --members a:1,b:1", "lacks this member's fleet address"),
        ("--group g --members a:1 --advertise a:1", "needs 2 to 7"),
        ("--group g --members a:1,a:01", "twice"),
        ("--group g --members a:1,0.0.0.0:1", "nobody can dial"),
        ("--group g --members a:1,b", "not an address"),
        ("--etcd 127.0.0.1:1 --group g", "not an etcd URL"),
        ("--etcd http://me:secret@127.0.0.1:1 --group g", "--etcd-user"),
        ("--etcd http://127.0.0.1:1 --group g/h", "a group's name"),
        ("--etcd https://127.0.0.1:1 --group g --etcd-ca missing", "missing"),
        ("--etcd http://127.0.0.1:1 --group g --etcd-ca primary/join.token", "https"),
        ("--etcd http://127.0.0.1:1 --group g --sync-followers 1", "--sync-followers"),
        ("--etcd http://127.0.0.1:1 --group g --advertise 0.0.0.0:1", "--advertise"),
    ],
)
def test_options_that_cannot_work_are_refused(lab, words, said):
    assert said in lab.refusal_to_start(lab.primary(*words.split(), start=False))


def test_a_single_primary_refuses_a_group_s_commands(lab, primary):
    for words in ["switchover"], ["group", "remove", "m1"]:
        assert "not a member" in lab.run(*words, primary.address, expect=2).stderr
    assert primary.call("ROLE") == [b"master", primary.version(), []]
    assert (
        "--key-file"
        in lab.run("primary", "new", "--etcd", f"http://{free_address()}", "--group", "g", expect=2).stderr
    )


def test_a_trial_group_starts_again_with_its_data(lab):
    for expected in (None, b"kept"):
        command = [BINARY, "cluster", lab.directory / "trial", "--members", "3", "--followers", "1"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                addresses = dict(cluster.stdout.readline().split() for _ in range(7))
                members = [addresses[f"member-{number}"].split(":") for number in (1, 2, 3)]
                primary = redis.Sentinel(members).master_for(addresses["group"])
                assert primary.info()["group_members"] == 3
                assert primary.execute_command("READ", "key")[2] == [expected]
                version = primary.execute_command("COMMIT", "PUT", "key", "kept")
                follower = redis.Redis.from_url(f"redis://{addresses['follower-1']}")
                assert follower.execute_command("WAITVERSION", version, 30000)[0] >= version
            finally:
                cluster.terminate()
        assert cluster.returncode == 0
    assert "--members" in lab.run("cluster", "trial", expect=2).stderr
    without_etcd = lab.run(
        "cluster", "other", "--members", "3", env={"XDG_STATE_HOME": str(lab.directory)}, expect=2
    )
    assert "etcd-server" in without_etcd.stderr
