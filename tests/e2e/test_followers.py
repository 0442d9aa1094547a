"""`tidemark followers`: several regions on one machine."""

import json
import os
import signal
import time
from pathlib import Path

import pytest

from harness import wait_until


class Machine:
    """A supervisor, and for each region a primary and a handle on its follower."""

    def __init__(self, lab, *regions, **top):
        self.lab, self.top, self.tables, self.primaries, self.followers = lab, top, {}, {}, {}
        self.file = lab.directory / "followers.toml"
        self.supervisor = lab.add("followers", "supervisor", (), False, None)
        self.supervisor.command = lambda: [self.supervisor.binary, "followers", "--config", self.file]
        top["state_dir"] = str(self.supervisor.state_dir)
        for region in regions:
            self.add(region)
        self.supervisor.address = self.followers[regions[0]].address

    def add(self, region):
        primary = self.primaries[region] = self.lab.primary(name=f"{region}-hq")
        follower = self.followers[region] = self.lab.add("follower", region, (), False, None)
        self.tables[region] = {
            "dir": str(follower.directory),
            "name": region,
            "listen": follower.address,
            "primary": [primary.fleet_address],
            "token-file": str(primary.token_file),
        }

    def write(self):
        def lines(table):
            return "".join(f"{key} = {json.dumps(value)}\r\n" for key, value in table.items())

        tables = "".join("[[follower]]\r\n" + lines(table) for table in self.tables.values())
        self.file.write_text("\ufeff" + lines(self.top) + tables)

    def start(self):
        self.write()
        self.supervisor.start()
        return self

    def reload(self):
        answers = self.supervisor.log().count(str(self.file))
        self.write()
        self.supervisor.process.send_signal(signal.SIGHUP)
        wait_until(lambda: self.supervisor.log().count(str(self.file)) > answers, "the reload")

    def status(self, region):
        def ask():
            return self.lab.run("status", self.followers[region].address, "--json", expect=None).stdout

        return json.loads(wait_until(ask, f"{region} to answer"))

    def follows(self, region, pairs=None):
        version = self.primaries[region].put(pairs or {"cargo": region})
        wait_until(lambda: (s := self.status(region))["ready"] and s["version"] >= version, region)

    def pids(self):
        pid = self.supervisor.process.pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        words = {int(child): Path(f"/proc/{child}/cmdline").read_text().split("\0") for child in children}
        return {Path(line[2]).name: child for child, line in words.items()}


def noise(megabytes):
    return {os.urandom(8).hex(): os.urandom(1000) for _ in range(int(megabytes * 1000))}


@pytest.mark.sanitized
def test_regions_come_go_change_and_crash_without_touching_the_others(lab):
    machine = Machine(lab, "north", "south", pace="200ms").start()
    machine.follows("north"), machine.follows("south")
    assert machine.followers["south"].read("cargo") == b"south"
    assert '"south": tidemark ' in machine.supervisor.log()
    first = machine.pids()

    os.kill(first["south"], signal.SIGKILL)
    machine.follows("south")

    machine.add("east")
    machine.tables["north"]["pace"] = "300ms"
    machine.tables["south"]["name"] = "100%v south"
    machine.reload()
    machine.follows("east")
    wait_until(lambda: machine.status("south")["name"] == "100%v south")
    wait_until(lambda: machine.status("north")["pace_ms"] == 300)
    assert machine.status("east")["pace_ms"] == 200
    wait_until(lambda: '"100%v south": tidemark ' in machine.supervisor.log())

    del machine.tables["south"]
    machine.reload()
    wait_until(lambda: lab.run("status", machine.followers["south"].address, expect=None).returncode == 1)
    machine.tables["east"]["pace"] = "soon"
    machine.reload()
    assert "nothing was changed" in machine.supervisor.log()
    machine.follows("east"), machine.follows("north")
    os.kill(first["north"], 0)


@pytest.mark.parametrize(
    "change, words",
    [
        (lambda m: m.tables["south"].update(listen=m.tables["north"]["listen"]), "its own listen"),
        (lambda m: m.tables["south"].update(dir="./north/"), "its own dir"),
        (lambda m: m.tables["south"].pop("primary"), "line 8: this follower has no primary"),
        (lambda m: m.tables["south"].update(colour="red"), "line 14: 'colour' is not an option"),
        (lambda m: (m.top.update(cache_mb=50), m.tables["south"].update(cache_mb=50)), "the cache-mb"),
        (lambda m: m.tables["south"].update(primary=["a:1,b:2", "hq"]), 'line 12: "hq" is not an address'),
        (lambda m: m.top.update(proxy="gateway"), 'line 2: "gateway" is not an address'),
        (lambda m: m.tables.clear(), "[[follower]]"),
    ],
)
def test_a_bad_file_starts_nothing(lab, change, words):
    machine = Machine(lab, "north", "south")
    change(machine)
    machine.write()
    assert words in lab.refusal_to_start(machine.supervisor)
    assert not machine.followers["north"].directory.exists()


def test_a_follower_that_needs_an_operator_waits_for_a_reload(lab):
    machine = Machine(lab, "north", "south")
    machine.tables["south"]["token-file"] = str(lab.directory / "late.token")
    machine.start().follows("north")
    wait_until(lambda: "send SIGHUP" in machine.supervisor.log())
    (lab.directory / "late.token").write_text(machine.primaries["south"].token_file.read_text())
    machine.reload()
    machine.follows("south")

    machine.supervisor.stop()
    (lab.directory / "late.token").unlink()
    del machine.tables["north"]
    machine.write()
    assert "late.token" in lab.refusal_to_start(machine.supervisor)


@pytest.mark.parametrize("wrong", ["missing", "of another region"])
def test_a_reload_with_a_wrong_token_leaves_the_region_running(lab, wrong):
    machine = Machine(lab, "north", "south")
    machine.start().follows("south")
    token = lab.directory / "new.token"
    if wrong != "missing":
        token.write_text(machine.primaries["north"].token_file.read_text())
    machine.tables["south"]["token-file"] = str(token)
    machine.reload()
    wait_until(lambda: "goes back to the earlier ones" in machine.supervisor.log())
    machine.follows("south")

    south = machine.primaries["south"]
    token.write_bytes(south.call("TOKEN", "ISSUE", "new"))
    machine.reload()
    wait_until(lambda: [row["token"] for row in south.status()["fleet"]] == ["new"])


def test_a_reload_takes_the_token_of_a_new_root_with_no_restart(lab):
    machine = Machine(lab, "north", "south").start()
    machine.follows("south")
    south, pids = machine.primaries["south"], machine.pids()
    lab.run("key", "rotate", south.address, "--root-key-file", "root.key", "--new-root")
    south.token_file.write_bytes(south.call("TOKEN", "ISSUE", "new"))
    machine.reload()
    machine.follows("south")
    assert machine.pids() == pids


def test_two_regions_swap_addresses_though_one_is_slow_to_stop(lab):
    machine = Machine(lab, "north", "south").start()
    machine.follows("north"), machine.follows("south")
    time.sleep(2)  # for their first reports
    slow = machine.pids()["south"]
    os.kill(slow, signal.SIGSTOP)
    north, south = machine.tables.values()
    north["listen"], south["listen"] = south["listen"], north["listen"]
    machine.reload()
    wait_until(lambda: "and starts again" in machine.supervisor.log())
    os.kill(slow, signal.SIGCONT)
    wait_until(lambda: [machine.status(region)["name"] for region in machine.tables] == ["south", "north"])


def test_a_snapshot_leaves_room_for_steps_and_for_a_smaller_one(lab):
    rate = 200_000
    machine = Machine(lab, "live", "large", "small", max_rate=rate)
    machine.primaries["large"].put(noise(40))
    began = time.monotonic()
    machine.start().follows("small", noise(0.5))
    for _ in range(5):
        machine.follows("live", noise(0.05))
    statuses = [machine.status(region) for region in machine.tables]
    assert statuses[1]["transfer"]["kind"] == "snapshot" and statuses[1]["transfer"]["bytes_done"] > 0
    received = sum(status["fleet_bytes_received"] for status in statuses)
    assert received < rate * (time.monotonic() - began + 3)


def test_a_removed_region_still_counts_against_the_budget(lab):
    budget = 100_000_000
    machine = Machine(lab, "north", "south", monthly_budget=budget).start()
    machine.follows("south", noise(2))
    wait_until(lambda: machine.status("north")["monthly_budget"] < budget / 4, "shares to follow use")
    machine.supervisor.stop()
    del machine.tables["south"]
    machine.start().follows("north")
    assert budget - 3_000_000 < machine.status("north")["monthly_budget"] < budget - 1_000_000

    machine.top["monthly_budget"] = "1MB"
    machine.reload()
    wait_until(lambda: "budget is spent" in machine.status("north")["state_reason"])
    del machine.top["monthly_budget"]
    machine.reload()
    machine.follows("north")


def test_a_new_region_gets_its_memory_from_the_others(lab):
    machine = Machine(lab, "north", cache_mb=40).start()
    machine.follows("north", noise(20))

    def cached_mb():
        machine.followers["north"].contents()
        return machine.status("north")["store"]["cached_bytes"] / 2**20

    wait_until(lambda: cached_mb() > 15)
    before = machine.pids()["north"]
    machine.add("south")
    machine.tables["south"]["cache-mb"] = 32
    machine.reload()
    wait_until(lambda: cached_mb() <= 8)
    machine.follows("north", noise(1)), machine.follows("south")
    assert machine.pids()["north"] == before
