"""A pair as its operator sees it. The procedures of docs/pair.md run as written there, under load."""

import itertools
import os
import re
import shutil
import signal
import subprocess

import pytest
import redis

from harness import BINARY, ROOT, free_address, records, wait_until
from harness.load import Load
from harness.procedures import follow, procedures_in, set_options
from harness.region import Followers, Region
from harness.wire import fetch

PROCEDURES = procedures_in("docs/pair.md")


@pytest.fixture
def region(lab):
    return Region(lab)


@pytest.fixture
def carry_out(lab, region):
    def carry_out(title, survivor=region.hq2):
        machines = {"primary": region.hq1, "standby": region.hq2, "newcomer": region.hq3}
        return follow(lab, PROCEDURES[title], machines | {"survivor": survivor})

    return carry_out


@pytest.fixture
def single_primary(lab, region):
    lab.run_on(region.hq1, "init")
    region.hq1.start().put(records(5000))
    region.start_standby_as_follower()
    return region.hq1


def seats(member):
    return {row["name"]: row["seat"] for row in member.status()["members"]}


def wait_for_it_to_miss(member, name):
    wait_until(lambda: member.status()["group"]["waits_for"] == [name], f"{member.name} to wait for {name}")


def test_every_procedure_has_a_test():
    assert set(re.findall(r'carry_out\("(.*?)"', open(__file__).read())) == set(PROCEDURES)
    assert (ROOT / "docs/pair.md").read_text().count("```") == 2 * sum(map(len, PROCEDURES.values()))


@pytest.mark.parametrize(
    "fault, round_trip", [pytest.param("kill", 0, marks=pytest.mark.sanitized), ("kill", 0.1), ("cut", 0.1)]
)
def test_the_standby_takes_over_and_the_primary_comes_back(lab, region, carry_out, fault, round_trip):
    wiring = lab.wiring(round_trip)
    for node in region.machines:
        proxy = wiring.options_for(node, node.fleet_address)[1]
        set_options(node, f'proxy = "{proxy}"\n')
    carry_out("Set up a pair")
    followers = Followers(lab, region)
    with Load(region.machines) as load:
        assert region.hq1.info()["role"] == "primary"
        region.hq1.kill() if fault == "kill" else wiring.cut()
        wait_for_it_to_miss(region.hq2, "hq1")
        followers.depot.wait_state("offline")
        assert "WAITS FOR hq1" in carry_out("Take over")
        followers.depot.wait_version(region.hq2.put({"at once": "1"}))
        load.goes_on()
        if fault == "cut":
            with pytest.raises(redis.RedisError):
                region.hq1.put({"lost": "1"})
            wiring.heal()
            lab.run("group", "wait", region.hq1.address, "--patience", "1m")
            region.hq1.stop()
        carry_out("Bring a member back")
        region.hq1.put({"back": "1"})
        assert seats(region.hq1) == {"hq1": "confirmed", "hq2": "confirmed"}
    assert region.hq1.info()["snapshots_applied"] == "0"
    followers.expect_to_have_followed(region.hq1)


def test_a_survivor_that_restarts_needs_force(lab, region, carry_out):
    carry_out("Set up a pair")
    followers = Followers(lab, region)
    with Load(region.machines) as load:
        region.hq2.kill()
        carry_out("Take over", survivor=region.hq1)
        load.goes_on()
        region.hq1.kill()
        wait_for_it_to_miss(region.hq1.start(), "hq2")
        assert "--force" in lab.run("takeover", region.hq1.address, expect=6).stderr
        with pytest.raises(redis.ReadOnlyError):
            region.hq1.put({"a": "1"})
        carry_out("Take over after a restart", survivor=region.hq1)
        region.hq1.put({"a": "2"})
    assert "an operator asks this member to take over, by force" in region.hq1.log()
    followers.expect_to_have_followed(region.hq1)


def test_a_lost_machine_is_replaced(lab, region, carry_out):
    carry_out("Set up a pair")
    followers = Followers(lab, region)
    with Load(region.machines) as load:
        region.hq1.kill()
        carry_out("Take over")
        carry_out("Replace a machine")
        assert seats(region.hq2) == {"hq1": "confirmed", "hq2": "confirmed"}
        load.goes_on()
        region.hq2.kill()
        carry_out("Take over", survivor=region.hq3)
    followers.expect_to_have_followed(region.hq3)


def test_a_single_primary_becomes_a_pair(lab, region, carry_out, single_primary):
    followers = Followers(lab, region)
    with Load(region.machines) as load:
        carry_out("Make a single primary a pair")
        load.goes_on()
        single_primary.kill()
        carry_out("Take over")
    assert region.hq2.info()["snapshots_applied"] == "0"
    followers.expect_to_have_followed(region.hq2)


@pytest.mark.sanitized
def test_a_single_primary_moves(lab, region, carry_out, single_primary):
    followers, moved = Followers(lab, region), region.hq2
    early = ["COMMIT", "ID", "early", "SINCE", single_primary.version(), "PUT", "a", "1"]
    version = single_primary.call(*early)
    lab.run("token", "revoke", "thief", single_primary.address)
    with Load(region.machines) as load:
        carry_out("Make a single primary a pair")
        lab.run("token", "revoke", "burglar", moved.address)
        wait_until(lambda: b"ship" in (moved.directory / "fleet").read_bytes(), "the list of followers")
        carry_out("Move a single primary")
        load.goes_on()
        moved.kill()
        moved.start()
    assert "group" not in moved.status() and moved.call(*early) == version
    for name in "thief", "burglar":
        assert "revoked" in lab.run("token", "issue", name, moved.address, expect=2).stderr
    followers.expect_to_have_followed(moved)


def test_a_pair_grows_to_three(lab, region, carry_out):
    carry_out("Set up a pair")
    followers = Followers(lab, region)
    with Load(region.machines) as load:
        carry_out("Grow to three")
        region.hq2.kill()
        load.goes_on()
        lab.run("group", "wait", region.hq2.start().address)
        lab.run("switchover", region.hq1.address, "--to", "hq3")
        region.hq3.kill()
        carry_out("Take over")
    followers.expect_to_have_followed(region.hq2)


def test_only_one_that_went_on_alone_dissolves_its_pair_and_it_can_found_another(lab):
    pair = lab.pair()
    last, (other,) = pair.primary(), pair.standbys()

    def dissolve(node, expect):
        return lab.run("group", "dissolve", node.directory, "--state-dir", node.state_dir, expect=expect)

    with Load([last, other]) as load:
        dissolve(other, 2)
        other.stop()
        assert "takeover" in dissolve(other, 6).stderr
        lab.run("takeover", last.address)
        lab.run("group", "wait", other.start().address)
        assert "two members" in lab.run("group", "remove", other.name, last.address, expect=2).stderr
        other.stop()
        lab.run("takeover", last.address)
        dissolve(other, 6)
        load.goes_on()
        last.kill()
        dissolve(last, 0)
        assert "not the directory of a group's member" in dissolve(last, 2).stderr
        last.options = []
        last.start()
        load.goes_on()
        last.stop()
        lab.pair(size=0).form(last, lab.member("m3"))
        lab.run("switchover", last.address, "--to", last.name)


def test_a_pair_says_for_whom_it_waits_and_what_to_do(lab):
    pair = lab.pair()
    primary, (standby,) = pair.primary(), pair.standbys()
    version = primary.put({"a": "1"})
    standby.process.send_signal(signal.SIGSTOP)
    wait_for_it_to_miss(primary, standby.name)
    with pytest.raises(redis.ReadOnlyError, match="takeover"):
        primary.put({"a": "2"})
    with pytest.raises(redis.ConnectionError):
        primary.read("a")
    # A connection from before this would be closed once more.
    wait_until(lambda: fetch(primary, "/primaryz").status == 503, "it to stand back")
    assert primary.call("ROLE")[0] == b"slave"  # Or this connection would be closed 2 s from now.
    with pytest.raises(redis.ReadOnlyError, match="may lag"):
        primary.call("GET", "a")
    assert primary.read("a") == b"1" and fetch(primary, "/primaryz").status == 503
    lab.follower(pair).wait_version(version)
    assert re.search(f"takeover.*WAITS FOR {standby.name}", lab.run("status", primary.address).stdout, re.S)
    assert f'waits_for{{group="north",member="{standby.name}"}} 1' in fetch(primary, "/metrics").body.decode()
    assert standby.name in lab.run("group", "wait", primary.address, "--patience", "100ms", expect=1).stderr

    lab.run("takeover", primary.address)
    assert "ALONE" in lab.run("status", primary.address).stdout
    assert seats(primary) == {primary.name: "confirmed", standby.name: "pending"}
    metrics = fetch(primary, "/metrics").body.decode()
    assert 'tidemark_group_alone{group="north"} 1' in metrics
    assert 'tidemark_group_commit_wait_seconds{group="north"} ' in metrics
    standby.process.send_signal(signal.SIGCONT)
    pair.wait_whole()
    assert not primary.status()["group"]["alone"] and b"etcd" not in fetch(primary, "/metrics").body


def test_commands_and_http_go_on_from_the_standby_to_the_primary(lab):
    pair = lab.pair()
    (lab.directory / "one.jsonl").write_text('{"key":"imported","value":"1"}\n')
    for _ in range(2):
        primary, (standby,) = pair.primary(), pair.standbys()
        lab.run("import", standby.address, "one.jsonl")
        assert primary.call("DEL", "imported") == 1
        lab.run("token", "issue", "aurora", standby.address, "-o", "aurora.token")
        lab.follower(pair, token_file=lab.directory / "aurora.token").wait_state("in_step")
        answer = fetch(standby, "/v1/commit", body={"operations": [{"op": "put", "key": "a", "value": "2"}]})
        assert (answer.status, answer.headers["Location"]) == (
            307,
            f"http://{primary.http_address}/v1/commit",
        )
        lab.run("switchover", standby.address)
        assert pair.primary() is standby
        pair.wait_whole()


def test_a_takeover_needs_the_full_password_and_a_lost_member(lab, primary):
    for name in "full", "read":
        (lab.directory / name).write_text(name)
    passwords = "--password-file", lab.directory / "full", "--read-password-file", lab.directory / "read"
    pair = lab.pair(*passwords, client_options={"password": "full"})
    leader, (standby,) = pair.primary(), pair.standbys()
    assert "switchover" in lab.run("takeover", standby.address, "--password-file", "full", expect=6).stderr
    lab.run("takeover", leader.address, "--password-file", "full")
    assert pair.primary() is leader and set(seats(leader).values()) == {"confirmed"}
    leader.kill()
    assert "full password" in lab.run("takeover", standby.address, "--password-file", "read", expect=6).stderr
    with pytest.raises(redis.ResponseError, match="syntax"):
        standby.call("GROUP", "TAKEOVER", "")
    assert standby.call("GROUP", "TAKEOVER") == b"OK"
    assert "not a member" in lab.run("takeover", primary.address, expect=2).stderr


def test_an_emptied_member_is_refilled_after_a_takeover(lab):
    pair = lab.pair()
    with Load(pair.members):
        lost, (kept,) = pair.primary(), pair.standbys()
        lost.kill()
        shutil.rmtree(lost.directory)
        shutil.rmtree(lost.state_dir)
        lost.start()
        wait_for_it_to_miss(kept, lost.name)
        lab.run("takeover", kept.address)
        pair.wait_whole()


def test_a_trial_pair_needs_no_etcd_and_starts_again_with_its_data(lab):
    command = [BINARY, "cluster", lab.directory / "trial", "--members", "2", "--followers", "0"]
    for expected in (None, b"kept"):
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, text=True, env=os.environ | {"PATH": ""}
        ) as run:
            try:
                members = [run.stdout.readline().split()[1].split(":") for _ in range(2)]
                primary = redis.Sentinel(members).master_for("tidemark")
                assert primary.execute_command("READ", "key")[2] == [expected] and primary.set("key", "kept")
            finally:
                run.terminate()
        assert run.returncode == 0
    assert "--members 2" in lab.run("cluster", "trial", "--members", "3", expect=2).stderr


def test_a_founding_that_waits_can_be_called_off(lab, primary):
    primary.put({"a": "1"})
    primary.stop()
    pair = lab.pair(size=0)
    pair.listed = [free_address()]
    wait_for_it_to_miss(pair.found(primary), pair.listed[0])
    primary.stop()
    primary.options = []
    assert "group dissolve" in lab.refusal_to_start(primary)
    lab.run("group", "dissolve", primary.directory, "--state-dir", primary.state_dir)
    assert primary.start().version() == 2 < primary.call("COMMIT", "IF", "a", "1", "PUT", "a", "2")


def test_a_pair_moves_to_new_addresses_and_then_takes_up_etcd(lab):
    pair = lab.pair()
    members = pair.members
    with Load(members):
        for member in members:
            member.kill()
            member.fleet_address = free_address()
        pair.members, pair.listed = [], [member.fleet_address for member in members]
        for member in members:
            pair.enlist(member)
        pair.wait_whole()

        group = lab.group(size=0)
        for member in members:
            member.stop()
            lab.run("group", "wait", group.enlist(member).address)
        members.append(group.join("m3"))
        group.wait_whole()
        group.primary().kill()


def test_a_dissolving_that_is_killed_can_be_repeated(lab):
    pair = lab.pair()
    last, (other,) = pair.primary(), pair.standbys()
    other.stop()
    lab.run("takeover", last.address)
    with Load([last]):
        last.kill()
        dissolve = [BINARY, "group", "dissolve", last.directory, "--state-dir", last.state_dir]
        for step in itertools.count(1):
            killing = ["strace", "-fo/dev/null", f"-einject=/^(rename|unlink):signal=KILL:when={step}"]
            if (code := subprocess.run([*killing, *dissolve]).returncode) != -signal.SIGKILL:
                break
        assert code == 0 and step > 3
        last.options = []
        last.start()
    assert not [*last.state_dir.glob("*.member*"), *last.directory.glob("entries.*")]
