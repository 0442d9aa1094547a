"""One convoy on several machines, for which loopback addresses or network namespaces stand."""

import os
import random
import signal
import subprocess

import pytest
import redis
from harness import BINARY, wait_until

PORT, PASSWORD = 12000, "a-password-of-the-benchmark"
BRIEF = ("--size-mb=2", "--rate=1000", "--seed-at-once")


class Machines:
    def __init__(self, lab):
        self.folder, self.runs = lab.directory, {}
        self.network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        lab.run("init", self.folder / "database", "--state-dir", self.folder / "state")
        (self.folder / "password").write_text(PASSWORD)

    def address(self, machine):
        return f"{self.network}.{machine + 1}"

    def start(self, machine, count, *words, under=(), seconds=1):
        command = [
            *under,
            BINARY,
            "bench",
            "convoy",
            *BRIEF,
            f"--seconds={seconds}",
            *words,
            "--dir",
            self.folder,
            "--port",
            PORT,
        ]
        command += ["--machines", ",".join(map(self.address, range(count))), "--machine", machine]
        command += ["--database", self.folder / "database", "--password-file", self.folder / "password"]
        with open(self.folder / f"{machine}.out", "w") as output:
            self.runs[machine] = subprocess.Popen(map(str, command), stdout=output, stderr=output)

    def start_all(self, count, *words, **more):
        for machine in range(count):
            self.start(machine, count, "--link-kind=stream", *words, **more)

    def output(self, machine):
        return (self.folder / f"{machine}.out").read_text()

    def end(self, machine, code):
        assert self.runs[machine].wait(180) == code, self.output(machine)
        return self.output(machine)

    def await_step(self, words):
        wait_until(lambda: words in self.output(0) or self.runs[0].poll() is not None, timeout=120)


@pytest.fixture
def machines(lab):
    machines = Machines(lab)
    yield machines
    for run in machines.runs.values():
        run.kill()
        run.wait()
    wait_until(lambda: not any(lab.directory.glob("tidemark-bench-*")), "the scratch folders to go")


def figures_of(output):
    return dict(pair.split("=") for pair in output.splitlines()[-1].split()[1:])


def test_a_group_and_its_fleet_go_through_a_calm_return_and_one_with_losses(machines):
    fleet = ("--members=3", "--followers=5", "--returning=2", "--absences=1,4", "--lead-in=1", "--shortcuts")
    machines.start_all(7, *fleet, "--calm-first", "--kill-primary", "--kill-relays=0.3", "--hold=4")
    output = machines.end(0, 0)
    figures = figures_of(output)
    assert (figures["wrong"], figures["snapshots"], figures["calm.snapshots"]) == ("0", "0", "0")
    assert "were restarted after the hurried commits" in output
    assert float(figures["return.commit_max_ms"]) > 500 and "on 8 of 8 nodes" in output
    assert output.count("\n| Ships, throughout |") == 2 and f"on machine 6 ({machines.address(6)})" in output
    nodes = [
        ["primary"],
        ["member-2"],
        ["member-3"],
        ["victim-1", "depot-1"],
        ["depot-2", "ship-1"],
        ["ship-2"],
    ]
    for machine, names in enumerate(nodes, 1):
        lines = machines.end(machine, 0).splitlines()
        assert [line.split()[0] for line in lines if "peak memory" in line] == names


def test_the_ships_get_the_machines_that_are_set_aside_for_them(machines):
    machines.start_all(5, "--followers=5", "--returning=2", "--ship-machines=2", "--hold=1")
    assert float(figures_of(machines.end(0, 0))["ship_cpu_s"]) < 60
    for machine, names in enumerate([["depot-1", "depot-2", "depot-3"], ["ship-1"], ["ship-2"]], 2):
        lines = machines.end(machine, 0).splitlines()
        assert [line.split()[0] for line in lines if "peak memory" in line] == names


def test_a_wrong_answer_fails_every_machine(machines):
    machines.start_all(2, "--followers=2", "--returning=1", "--hold=1")
    machines.await_step("steady")
    redis.Redis(machines.address(1), PORT, password=PASSWORD).execute_command(
        "COMMIT", "DELRANGE", "b/0", "b/1"
    )
    assert all("answered nil for the key" in machines.end(machine, 1) for machine in range(2))


def test_a_late_machine_is_named(machines):
    for machine in (0, 1):
        machines.start(machine, 3, "--link-kind=stream", "--patience=8")
    late = f"waiting at the start for machine 2 ({machines.address(2)})"
    assert all(late in machines.end(machine, 1) for machine in (0, 1))


def test_a_machine_whose_driver_never_comes_says_so(machines):
    machines.start(1, 2, "--link-kind=stream", "--patience=3")
    assert f"the driver, machine 0 ({machines.address(0)}), has not answered" in machines.end(1, 1)


@pytest.mark.parametrize("lost", [0, 2])
def test_a_silent_machine_is_named(machines, lost):
    machines.start_all(3, "--followers=2", "--returning=1", "--patience=8", seconds=600)
    machines.await_step("steady")
    machines.runs[lost].send_signal(signal.SIGSTOP)
    for machine in {0, 1, 2} - {lost}:
        assert f"machine {lost} ({machines.address(lost)}) has not been heard" in machines.end(machine, 1)


def test_a_node_that_ends_on_one_machine_ends_the_run_with_its_reason(machines):
    machines.start_all(3, "--followers=2", "--returning=1", "--follower-option=--no-such-option")
    output = machines.end(0, 1)
    assert f"machine 2 ({machines.address(2)}) says: " in output and "--no-such-option" in output


def test_other_options_on_one_machine_are_refused(machines):
    for machine in range(2):
        machines.start(machine, 2, "--link-kind=stream", f"--seed={machine}")
    assert all("was given other options" in machines.end(machine, 1) for machine in range(2))


def shell(command):
    return subprocess.check_output(command, shell=True, text=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_links_carry_packets_between_machines_and_leave_the_routing_as_it_was(machines):
    machines.network = "192.0.2"
    holders = [subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE) for _ in range(2)]
    try:
        own = os.readlink("/proc/self/ns/net")
        wait_until(lambda: all(os.readlink(f"/proc/{each.pid}/ns/net") != own for each in holders))
        inside = [f"nsenter -n -t {each.pid}" for each in holders]
        shell(f"{inside[0]} ip link add wire type veth peer name wire netns {holders[1].pid}")
        for machine, enter in enumerate(inside):
            shell(f"{enter} ip address add {machines.address(machine)}/24 dev wire")
            shell(f"{enter} ip link set wire up && {enter} ip link set lo up")
        routing = f"{inside[1]} sh -c 'nft list ruleset; cat /proc/sys/net/ipv4/ip_forward'"
        before = shell(routing)
        for machine, enter in enumerate(inside):
            machines.start(machine, 2, "--followers=2", "--returning=1", "--hold=1", under=enter.split())
        figures = figures_of(machines.end(0, 0))
        machines.end(1, 0)
        assert (figures["link_kind"], figures["wrong"]) == ("packets", "0")
        assert float(figures["slowest_s"]) > 0.1 and shell(routing) == before
    finally:
        for holder in holders:
            holder.communicate()
