"""Whatever happens to a server's streams, limits, signals or files, it keeps its data or says why not."""

import fcntl
import os
import resource
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest
import redis
from harness import ROOT, wait_until
from harness.wire import Wire

MIB = 1 << 20
CARGO = {b"key%05d" % number: b"v" * 100 for number in range(3000)}


def expect_whole_after_restart(lab, node, contents):
    lab.run_on(node, "verify")
    node.start()
    node.wait_state("serving")
    assert node.contents() == contents


def start_with_stderr(node, stream):
    node.process = subprocess.Popen(node.command(), stderr=stream)
    wait_until(lambda: is_listening(node), "the node to listen")


def is_listening(node):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", node.port)) == 0


def test_closed_streams_never_become_files(lab):
    node = lab.primary(start=False).start(preexec_fn=lambda: os.closerange(0, 3))
    node.put(CARGO)
    assert [os.readlink(f"/proc/{node.process.pid}/fd/{stream}") for stream in range(3)] == ["/"] * 3
    closed = lab.run("export", node.address, expect=None, preexec_fn=lambda: os.close(1))
    assert closed.returncode != 0, "an export into nothing must not pass for done"
    node.stop()
    expect_whole_after_restart(lab, node, CARGO)


@pytest.mark.parametrize("blocking", [True, False])
def test_a_log_that_nobody_reads_holds_up_nothing(lab, blocking):
    reading, writing = os.pipe()
    os.write(writing, b"x" * fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ))
    os.set_blocking(writing, blocking)
    node = lab.primary("--log-level", "debug", start=False)
    start_with_stderr(node, writing)
    lab.follower(node).wait_version(node.put(CARGO))
    node.stop()
    os.close(reading), os.close(writing)
    expect_whole_after_restart(lab, node, CARGO)


def test_a_full_or_broken_log_holds_up_nothing(lab):
    node = lab.primary(start=False)
    reading, writing = os.pipe()
    os.close(reading)
    with open("/dev/full", "wb") as full, open(writing, "wb") as broken:
        for stream in full, broken:
            start_with_stderr(node, stream)
            assert Wire(node.address).call("SET", "a", "1") == "OK"
            node.stop()


def test_only_signals_to_stop_end_a_server(lab):
    node = lab.primary()
    for number in signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2, signal.SIGPIPE, signal.SIGXFSZ:
        node.process.send_signal(number)
    wait_until(lambda: "ignored SIGUSR2" in node.log())
    node.put(CARGO)
    node.process.send_signal(signal.SIGXCPU)
    assert node.process.wait(60) == 1 and "stopped cleanly on SIGXCPU" in node.log()
    expect_whole_after_restart(lab, node, CARGO)


def test_the_log_gets_its_next_file_when_connections_hold_every_descriptor(lab):
    node = lab.primary()
    node.put({"a": "1"})
    first_log = newest_log(node)

    def descriptors():
        return {int(name) for name in os.listdir(f"/proc/{node.process.pid}/fd")}

    # Its own caps keep connections from taking all of the limit that it started with. What it needs for
    # itself grows with the cores.
    limit = max(descriptors()) + 20
    resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (limit, limit))
    host, _, port = node.fleet_address.rpartition(":")
    crowd = [Wire(node.address) for _ in range(60)]
    crowd += [socket.create_connection((host, int(port))) for _ in range(100)]
    # Connections leave the last eighth alone. The node must do without that too.
    limit -= limit // 8
    wait_until(lambda: descriptors() >= set(range(limit)))
    wait_until(lambda: sum(each >= limit for each in descriptors()) <= 4)  # a new thread takes two
    resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (limit, limit))
    for key in "bcd":
        lowest_free = min(set(range(limit)) - descriptors(), default=limit)
        resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (lowest_free, limit))
        node.put({key: b"x" * (9 * MIB)})
    assert newest_log(node) != first_log
    assert node.info()["state"] == "serving"


def test_a_lack_of_memory_loses_nothing(lab):
    node, acknowledged = lab.primary(), dict(CARGO)
    node.put(CARGO)
    with open(f"/proc/{node.process.pid}/statm") as sizes:
        limit = int(sizes.read().split()[5]) * resource.getpagesize() + 40 * MIB
    resource.prlimit(node.process.pid, resource.RLIMIT_DATA, (limit, limit))
    with pytest.raises(redis.RedisError):
        for number in range(1000):
            pair = {b"large%d" % number: b"x" * MIB}
            node.put(pair)
            acknowledged |= pair
    wait_until(lambda: node.running or "tidemark: " in node.log(), "a reason for the exit")
    node.kill()
    lab.run_on(node, "verify")
    assert acknowledged.items() <= node.start().contents().items()


def test_a_lack_of_threads_is_named(lab):
    def refuse_every_stack():
        resource.setrlimit(resource.RLIMIT_STACK, (4096 * MIB, 4096 * MIB))
        resource.setrlimit(resource.RLIMIT_DATA, (1024 * MIB, 1024 * MIB))

    refused = lab.run(*lab.primary(start=False).command()[1:], expect=1, preexec_fn=refuse_every_stack)
    assert "cannot start a thread" in refused.stderr


def newest_log(node):
    return max(node.directory.glob("log.*"))


DELETIONS = {
    "data": lambda node: (node.directory / "data").unlink(),
    "log": lambda node: newest_log(node).unlink(),
    "directory": lambda node: shutil.rmtree(node.directory),
    "witness": lambda node: shutil.rmtree(node.state_dir),
}


def expect_commits_refused(node, why):
    with pytest.raises(redis.ResponseError, match=why):
        node.put({"refused": "1"})
    assert node.info()["state"] != "serving" and why in node.info()["state_reason"]


def without_refused(node):
    """As after any failed sync, a refused commit may have reached the log."""
    return {key: value for key, value in node.contents().items() if key != b"refused"}


@pytest.mark.sanitized
@pytest.mark.parametrize("what", DELETIONS)
@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_deleted_file_stops_commits_and_is_put_back(lab, what, end):
    node = lab.primary()
    node.put(CARGO)
    node.process.send_signal(signal.SIGSTOP)  # or it may put files back into a half-deleted directory
    wait_until(node.is_frozen)
    DELETIONS[what](node)
    node.process.send_signal(signal.SIGCONT)
    expect_commits_refused(node, "was deleted")
    assert node.contents() == CARGO
    if end == "kill":
        wait_until(lambda: "has been put back" in node.info()["state_reason"])
    getattr(node, end)()
    lab.run_on(node, "verify")
    node.start().wait_state("serving")
    assert without_refused(node) == CARGO and node.put({"a": "1"})


@pytest.mark.sanitized
def test_files_that_are_not_being_written_come_back_without_a_stop(lab):
    node = lab.primary()
    node.put(CARGO)
    node.put({"large": b"x" * (9 * MIB)})
    node.call("DEL", "large")
    deleted = [node.key_file, min(node.directory.glob("log.*")), *node.directory.glob("header.*")]
    for path in deleted:
        path.unlink()
    node.put({"a": "1"})
    wait_until(lambda: all(path.exists() for path in deleted))
    node.put({"b": "2"})
    node.kill()
    expect_whole_after_restart(lab, node, CARGO | {b"a": b"1", b"b": b"2"})


@pytest.mark.sanitized
def test_a_directory_put_in_place_of_a_running_nodes_is_left_alone(lab):
    node = lab.primary()
    node.process.send_signal(signal.SIGSTOP)  # or it may rename a file under the copy
    wait_until(node.is_frozen)
    shutil.copytree(node.directory, lab.directory / "old")
    node.process.send_signal(signal.SIGCONT)
    node.put(CARGO)
    node.directory.rename(lab.directory / "moved")
    (lab.directory / "old").rename(node.directory)
    before = {path: path.read_bytes() for path in node.directory.iterdir()}
    with pytest.raises(redis.ResponseError, match="was (moved|replaced)"):
        node.put({"refused": "1"})
    node.stop()
    assert {path: path.read_bytes() for path in node.directory.iterdir()} == before
    shutil.rmtree(node.directory)
    (lab.directory / "moved").rename(node.directory)
    node.start().wait_state("serving")
    assert without_refused(node) == CARGO


@pytest.mark.sanitized
def test_a_follower_without_its_data_file_reports_it_and_goes_on_by_delta(lab):
    primary = lab.primary()
    follower = lab.follower(primary)
    follower.wait_version(primary.put(CARGO))
    (follower.directory / "data").unlink()
    wait_until(lambda: "has been put back" in follower.info()["state_reason"])
    version = primary.put({"a": "1"})
    follower.stop()
    follower.start().wait_version(version)
    assert follower.contents() == primary.contents() and follower.info()["snapshots_applied"] == "0"


@pytest.mark.parametrize("option", ["address", "http_address", "fleet_address"])
def test_a_name_that_does_not_resolve_yet_lets_the_unit_try_again(lab, option):
    node = lab.primary(start=False)
    setattr(node, option, "no..such:7379")  # an empty label, so no name server is asked
    assert "no..such" in lab.refusal_to_start(node, expect=1)
    assert "RestartPreventExitStatus=2 3\n" in (ROOT / "packaging/tidemark.service.in").read_text()


def test_threads_follow_the_cores_that_the_process_may_use(lab):
    one_core = [min(os.sched_getaffinity(0))]
    node = lab.primary(start=False).start(preexec_fn=lambda: os.sched_setaffinity(0, one_core))
    node.put({"a": "1"})
    names = [path.read_text() for path in Path(f"/proc/{node.process.pid}/task").glob("*/comm")]
    assert names.count("fleet-net\n") == 1
