"""Each scenario, on a tiny database: it must end with its figures, and must fail when it should."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
import redis
from harness import BINARY, wait_until

SMALL = ("--size-mb", 2, "--rate", 1000)


def bench(lab, *words, expect=0, directory=None):
    done = lab.run("bench", *words, "--dir", directory or lab.directory, expect=None)
    output = done.stdout
    assert done.returncode == expect, output + done.stderr
    figures = dict(pair.split("=") for pair in output.splitlines()[-1].split()[1:])
    return figures, output


@pytest.mark.parametrize("away", ["cut", "silence", "kill"])
def test_a_follower_comes_back_by_delta(lab, away):
    figures, _ = bench(lab, "catch-up", *SMALL, "--hold", 0, "--away", away)
    assert (figures["in_step"], figures["snapshots"], figures["wrong"]) == ("1", "0", "0")
    assert float(figures["yardstick_mb"]) > 0


@pytest.mark.parametrize(
    "words, figure",
    [
        (("seed", "--hold", 0, "--workload", "uniform"), "snapshot_mb"),
        (("live", "--seconds", 1, "--workload", "churn"), "lag_p99_ms"),
        (("peak", "--seconds", 1, "--hold", 1), "slowest_s"),
        (("commits", "--seconds", 0.5, "--clients", 8, "--workload", "long-keys"), "per_second"),
        (("overload", "--seconds", 0.5, "--clients", 4), "most_over_least"),
        (("wide", "--seconds", 0.5, "--job-keys", 200), "job_keys_s"),
        (("crash", "--seconds", 0.5, "--workload", "uniform"), "after_commits_s"),
        (("forward", "--seconds", 1, "--clients", 4, "--link", "0.128/20"), "sea_max_s"),
        (("urgent", "--link", "2/20", "--pace", "1s", "--hold", 0), "rest_over_link"),
        (("encryption", "--trials", 1), "verify_processor_added_percent"),
        (("wake", "--seconds", 0.2, "--clients", 100), "loaded_p99_ms"),
        (("reads", "--seconds", 0.5, "--clients", 8, "--workload", "purge"), "per_second"),
        (("import", "--workload", "uniform"), "unsorted_mb_s"),
        (("archive", "--seconds", 1), "restore_ratio"),
        (("neighbours", "--seconds", 0.2, "--clients", 1), "cold_p99_ms"),
        (("load", "--shifts", 1, "--workload", "large-values"), "size_after_churn"),
        (("fleet", "--followers=3", "--returning=1", "--seconds=1", "--hold=0"), "ship.snapshots"),
    ],
)
def test_a_scenario_ends_with_its_figure(lab, words, figure):
    figures, _ = bench(lab, *words, *SMALL)
    assert figure in figures and figures["result"] == "ok"


@pytest.mark.parametrize(
    "fault",
    [
        ["kill", "--with-etcd-leader"],
        ["freeze"],
        ["switchover"],
        ["kill", "--members=2", "--member-link=1000/100"],
        ["freeze", "--no-etcd"],
    ],
    ids=" ".join,
)
def test_the_pause_at_a_takeover_is_measured(lab, fault):
    figures, _ = bench(
        lab, "takeover", *SMALL, "--followers=2", "--seconds=0.5", "--trials=2", "--fault", *fault
    )
    assert (figures["trials"], figures["wrong"], figures["result"]) == ("2", "0", "ok")
    assert float(figures["pause_p50_ms"]) > (0 if fault == ["switchover"] else 500)


@pytest.mark.parametrize(
    "words",
    ["catch-up --members=3", "fleet --members=2 --followers=2 --returning=1 --seconds=1 --kill-primary"],
)
def test_followers_return_to_a_pair_or_a_group(lab, words):
    figures, _ = bench(lab, *words.split(), *SMALL, "--hold=0")
    assert (figures.get("snapshots") or figures["ship.snapshots"], figures["wrong"]) == ("0", "0")


def test_a_running_group_is_measured_through_a_fault_from_outside(lab, group):
    primary, standbys = group.primary(), [member.address for member in group.standbys()]
    nodes = ["--primary", primary.address, "--member", *standbys, "--follower", lab.follower(group).address]
    words = [BINARY, "bench", "takeover", *map(str, SMALL), *nodes, "--dir", lab.directory]
    words += ["--seconds=0.5", "--trials=1", "--fault=outside"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as run:
        assert any(f"NOW: make {primary.address} fail" in line for line in run.stdout)
        primary.kill()
        group.primary()
        primary.start()
        figures = dict(pair.split("=") for pair in run.stdout.readlines()[-1].split()[1:])
    assert float(figures["pause_p50_ms"]) > 500 and figures["result"] == "ok"


def test_a_group_s_commits_are_measured_beside_etcd_s(lab):
    figures, _ = bench(lab, "commits", *SMALL, "--members=3", "--seconds=0.5", "--clients=40")
    assert float(figures["per_second"]) > 0 and float(figures["etcd_per_second"]) > 0


def test_commits_take_turns_with_valkey(lab, tmp_path, monkeypatch):
    # Debian's Redis stands in. Under any other name, this program is the server.
    (tmp_path / "valkey-server").symlink_to(shutil.which("redis-check-rdb"))
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    # A busy disk's sync can outlast a turn. Over one second the rates are counts, which are not rounded.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        figures, _ = bench(
            lab, "commits", *SMALL, "--valkey=1", "--seconds=1", "--clients=8", directory=memory
        )
    own, valkeys = float(figures["per_second"]), float(figures["valkey_per_second"])
    assert own > 0 and float(figures["over_valkey"]) == pytest.approx(own / valkeys, abs=0.006)


def test_the_convoy_says_what_limited_its_slowest_ship(lab):
    fleet = ("--followers=5", "--returning=2", "--kill-relays=0.3", "--primary-option=--max-children=2")
    figures, output = bench(lab, "convoy", *SMALL, *fleet, "--seconds=1", "--hold=2")
    assert (figures["snapshots"], figures["wrong"], figures["result"]) == ("0", "0", "ok")
    assert 0 < float(figures["median_s"]) <= float(figures["slowest_s"])
    assert float(figures["seed_one_s"]) > 0 and float(figures["steady.cores_median"]) > 0
    assert int(figures["steady.depth"]) >= 2 and "limited by" in output
    assert output.count("the ships' reads           p50") == 2


def test_a_convoy_outlasts_its_groups_primary(lab):
    fleet = ("--followers=3", "--returning=1", "--members=3", "--kill-primary")
    figures, output = bench(lab, "convoy", *SMALL, *fleet, "--seconds=1", "--hold=4")
    assert (figures["snapshots"], figures["wrong"], figures["result"]) == ("0", "0", "ok")
    assert "on 6 of 6 nodes" in output


def rows_of(output, first_column):
    lines = output[output.index(f"\n| {first_column} |") + 1 :].split("\n\n")[0].splitlines()
    names, _, *rows = ([cell.strip() for cell in line.split("|")[1:-1]] for line in lines)
    return {row[0]: dict(zip(names, row)) for row in rows}


@pytest.mark.parametrize("shortage", ["link:2", "processor:0.5"])
def test_ships_return_one_by_one_from_scattered_bases_past_a_slow_relay(lab, shortage):
    fleet = ("--followers=5", "--returning=3", "--slow-relays=0.5", f"--slow={shortage}")
    away = ("--absences=1,16", "--lead-in=1", "--shortcuts", "--return-gap=0.2")
    figures, output = bench(
        lab, "convoy", "--size-mb=10", "--rate=1000", *fleet, *away, "--seconds=1", "--hold=1"
    )
    assert (figures["wrong"], figures["result"]) == ("0", "ok") and "commits were folded" in output
    ships = rows_of(output, "Ship")
    behind = [float(ships[f"ship-{number}"]["Shifts behind"]) for number in (1, 2, 3)]
    assert behind == pytest.approx([16, 4, 1], abs=0.5)
    assert float(ships["ship-1"]["MB"]) > float(ships["ship-3"]["MB"])
    assert float(figures["over_bound"]) == max(float(ship["Of the bound"]) for ship in ships.values())
    assert 0 < float(ships["ship-1"]["Its own MB"]) <= float(ships["ship-1"]["MB"])
    assert float(figures["over_bound"]) >= float(figures["over_bound_as_sent"])
    assert {"slow-1", "depot-1"} < rows_of(output, "Source").keys()


@pytest.mark.parametrize("words", ["--slow=link", "--slow=processor:2", "--slow=disk:300", "--slow-relays=2"])
def test_a_shortage_that_cannot_be_had_is_refused_at_once(lab, words):
    _, output = bench(lab, "convoy", *SMALL, words, expect=1)
    assert "FAILED" in output and "loading" not in output


def test_ships_at_sea_hold_their_slices_and_their_bytes_are_counted(lab):
    fleet = ("--followers=4", "--returning=3", "--pace=1s", "--link=1/100", "--shifts=3")
    figures, output = bench(lab, "at-sea", *SMALL, *fleet, "--seconds=3", "--hold=2")
    assert (figures["snapshots"], figures["wrong"], figures["result"]) == ("0", "0", "ok")
    assert 0 < float(figures["mean_kbit_s"]) <= float(figures["most_kbit_s"])
    assert float(figures["return_over_log"]) > 0 and "3 compared with the primary" in output


needs_root = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs root and loop devices"
)
BRIEF_FIELD = ("field", *SMALL, "--hold=0", "--seconds=1", "--lead-in=0")


@needs_root
def test_the_field_case_counts_at_each_device(lab):
    figures, _ = bench(lab, *BRIEF_FIELD, "--restart-gap=0.2", "--disk-iops=200")
    assert 0 < float(figures["before.ship_writes_s"]) < 250 and float(figures["before.primary_writes_s"]) > 0
    assert {"ship_peak_size", "ship_power_loss_s", "primary_kill_s", "read_p99_ratio"} <= figures.keys()


@needs_root
@pytest.mark.parametrize("members", [1, 2])
def test_commits_are_timed_beside_a_batch_job(lab, members):
    figures, _ = bench(lab, "batch-job", *SMALL, "--seconds=1", "--job-keys=20", f"--members={members}")
    assert float(figures["beside_per_second"]) > 0 and float(figures["job_keys_s"]) > 0
    assert (figures["wrong"], figures["result"]) == ("0", "ok")


def test_an_emptied_member_counts_again(lab):
    figures, _ = bench(lab, "member-copy", *SMALL, "--no-etcd")
    assert float(figures["seconds"]) > 0 and (figures["wrong"], figures["result"]) == ("0", "ok")


def test_a_reload_costs_followers_a_part_of_a_snapshot(lab):
    figures, _ = bench(lab, "reload", *SMALL, "--link=fast")
    assert float(figures["connected_over_snapshot"]) < 0.5 and float(figures["away_over_snapshot"]) < 0.5
    assert (figures["wrong"], figures["result"]) == ("0", "ok")


def test_a_refilled_slice_costs_about_what_changed(lab):
    figures, _ = bench(lab, "refill", *SMALL, "--link=fast", "--rows=40000", "--seconds=1")
    assert float(figures["over_bound"]) < 1
    assert (figures["wrong"], figures["result"]) == ("0", "ok")


def test_a_restore_costs_followers_a_part_of_a_snapshot(lab):
    figures, _ = bench(lab, "restore", *SMALL, "--link=fast")
    assert float(figures["over_snapshot"]) < 0.25
    assert (figures["wrong"], figures["result"]) == ("0", "ok")


def test_commits_are_timed_while_a_pairs_old_primary_rejoins(lab):
    figures, _ = bench(lab, "rejoin", *SMALL, "--seconds=1")
    assert float(figures["hurried_per_second"]) > 0 and float(figures["return_p99_ms"]) > 0
    assert (figures["wrong"], figures["result"]) == ("0", "ok")


@needs_root
def test_a_crowd_returns_through_relays_after_a_hurried_shift(lab):
    fleet = ("--followers=4", "--returning=2", "--shifts=2", "--lead-in=1")
    figures, output = bench(lab, "crowd", *SMALL, *fleet, "--seconds=1", "--hold=2")
    assert (figures["snapshots"], figures["wrong"], figures["result"]) == ("0", "0", "ok")
    assert figures["steady.depth"] == "2" and "let all ships back in 1 s" in output


def brief_real_size(lab, *words):
    times = ("--hold=0", "--seconds=1", "--cycle=0", "--warm=0.5", "--lead-in=0.5", "--off=1")
    return ("real-size", "--size-mb=10", "--rate=1000", *times, "--primary-dir", lab.directory, *words)


@needs_root
def test_real_size_measures_each_part_and_shows_where_the_time_went(lab):
    figures, output = bench(lab, *brief_real_size(lab, "--restart-gap=0.2", "--link=5/100", "--shifts=10"))
    assert 0 < float(figures["link_s"]) < float(figures["seconds"])
    assert 0 < float(figures["cold_serves_s"]) and 0 < float(figures["following_cores"]) <= 2
    assert {"cold_s", "ship_kill_in_step_s", "ship_power_loss_s", "ship_beyond_cache_mib"} <= figures.keys()
    peaks = dict(re.findall(r"MiB beyond the cache +(\w+): primary (-?\d+)", output))
    assert {"load", "absence", "return", "following", "cold", "kill", "power_loss"} <= peaks.keys()
    assert int(peaks[figures["primary_peak_phase"]]) == max(map(int, peaks.values()))
    assert (figures["wrong"], figures["snapshots"], figures["result"]) == ("0", "0", "ok")
    assert output.count("\n| In step |") == 4 and "| Body received |" in output
    assert "NOT over a whole cycle" in output and "commits were folded" in output


@needs_root
@pytest.mark.parametrize("workload", ["manifests", "churn"])
def test_real_size_starts_again_from_a_kept_set_up(lab, workload):
    words = brief_real_size(lab, "--workload", workload, "--kept", lab.directory / "kept")
    _, output = bench(lab, *words, "--parts=following")
    assert ("neither loaded in key order nor folded" in output) == (workload == "churn")
    figures, output = bench(lab, *words, "--parts=return")
    assert (figures["in_step"], figures["snapshots"], figures["wrong"]) == ("1", "0", "0")
    assert "loading" not in output and "following_cores" not in figures
    _, output = bench(lab, *words, "--seed=2", expect=1)
    assert "was set up with" in output and "--seed 1" in output


@needs_root
def test_a_restored_backup_returns_by_a_delta_that_outlasts_a_kill(lab):
    case = (
        "--size-mb=60",
        "--link=5/100",
        "--shifts=28",
        "--parts=return",
        "--from-backup",
        "--kill-halfway",
    )
    figures, output = bench(lab, *[word for word in brief_real_size(lab) if word != "--size-mb=10"], *case)
    assert 0 < float(figures["killed_at_s"]) < float(figures["seconds"]) and "| Killed |" in output
    assert float(figures["backup_mb"]) > 0 and float(figures["link_s"]) > float(figures["killed_at_s"])
    assert (figures["wrong"], figures["snapshots"], figures["result"]) == ("0", "0", "ok")


@needs_root
def test_a_depot_is_seeded_on_a_computer_of_its_own(lab):
    figures, output = bench(lab, "depot", *SMALL, "--hold=0", "--primary-dir", lab.directory)
    assert float(figures["written_mb"]) > 0 and "| In step |" in output
    assert (figures["wrong"], figures["result"]) == ("0", "ok")


@needs_root
def test_real_size_fails_if_the_follower_never_gets_in_step(lab):
    words = brief_real_size(lab, "--link=0.01/100", "--give-up=2", "--parts=return,cold")
    figures, output = bench(lab, *words, expect=1)
    assert "| Given up |" in output and output.count("FAILED") == 1, output
    assert (figures["in_step"], figures["wrong"]) == ("0", "0")


@needs_root
def test_real_size_ends_at_once_if_the_primary_dies_during_the_return(lab):
    with start_real_size(lab, "--link=0.01/100", "--give-up=600") as run:
        assert any("comes back" in line for line in run.stdout)
        os.kill(int(process_in(group_of_the_primary(run))), signal.SIGKILL)
        assert "primary ended with exit code 137" in run.communicate(timeout=60)[0]


def test_real_size_refuses_at_once_what_cannot_fit(lab):
    _, output = bench(lab, "real-size", "--size-mb=1000000000", "--primary-dir", lab.directory, expect=1)
    assert "this run needs" in output and "loading" not in output


@needs_root
def test_real_size_fails_on_a_planted_wrong_answer(lab):
    with start_real_size(lab, "--parts=cold", "--link-kind=stream") as run:
        assert any("following for" in line for line in run.stdout)
        command = command_of_the_node(group_of_the_primary(run))
        host, port = command[command.index("--listen") + 1].split(":")
        redis.Redis(host, int(port)).execute_command("COMMIT", "DELRANGE", "b/0", "b/1")
        output = run.stdout.read()
    assert run.returncode == 1 and "answered nil for the key" in output and output.endswith("result=failed\n")


def start_real_size(lab, *words):
    command = (BINARY, "bench", *brief_real_size(lab, *words), "--dir", lab.directory)
    return subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, text=True)


def group_of_the_primary(run):
    (group,) = Path("/sys/fs/cgroup").rglob(f"tidemark-bench-{run.pid}-primary")
    return group


def process_in(group):
    return (group / "cgroup.procs").read_text().split()[0]


def command_of_the_node(group):
    return Path(f"/proc/{process_in(group)}/cmdline").read_text().split("\0")


def directory_of_the_node(group):
    return Path(f"/proc/{process_in(group)}/root" + command_of_the_node(group)[2])


def has_a_limit_on_its_device(group):
    device = directory_of_the_node(group).stat().st_dev
    files = [*group.glob("io.max"), *Path("/sys/fs/cgroup").glob("blkio/blkio.throttle.*_device")]
    lines = [line for file in files for line in file.read_text().splitlines()]
    return any(line.startswith(f"{os.major(device)}:{os.minor(device)} ") for line in lines)


def seconds_to_write_beside_the_node(group, count):
    write = f"dd if=/dev/zero of={directory_of_the_node(group)}/probe bs=4k count={count} oflag=direct"
    began = time.monotonic()
    subprocess.run(["sh", "-c", f"echo $$ > {group}/cgroup.procs && exec {write}"], check=True)
    return time.monotonic() - began


@needs_root
def test_the_field_case_limits_the_ships_device_and_leaves_nothing_behind_if_killed(lab):
    words = (BINARY, "bench", *BRIEF_FIELD, "--follow=100", "--disk-iops=200", "--dir", lab.directory)
    command = [str(word) for word in words]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as run:
        assert any("following" in line for line in run.stdout)
        groups = list(Path("/sys/fs/cgroup").rglob(f"tidemark-bench-{run.pid}-*"))
        try:
            (ship,) = (group for group in groups if "primary" not in group.name)
            assert 750 / seconds_to_write_beside_the_node(ship, 750) < 250
            assert [group for group in groups if has_a_limit_on_its_device(group)] == [ship]
        finally:
            run.kill()
    assert len(groups) == 2
    wait_until(lambda: not any(group.exists() for group in groups))
    wait_until(lambda: str(lab.directory) not in subprocess.check_output(["losetup", "-a"], text=True))
    wait_until(lambda: not any(lab.directory.glob("tidemark-bench-*")))


def test_a_result_names_its_link(lab):
    link = ("--link", "20/50,loss:1", "--link-kind", "stream")
    figures, _ = bench(lab, "live", *SMALL, "--seconds", 1, *link)
    assert (figures["link"], figures["link_kind"]) == ("20/50,loss:1", "stream")


def test_a_follower_that_cannot_get_in_step_is_a_failure_with_a_figure(lab):
    figures, _ = bench(lab, "catch-up", *SMALL, "--link", "0.01/100", "--give-up", 2, expect=1)
    assert (figures["in_step"], figures["wrong"]) == ("0", "0")
    assert float(figures["seconds"]) >= 2


def test_each_return_of_a_running_follower_is_reported(lab, primary):
    follower = lab.follower(primary)
    nodes = ("--primary", primary.address, "--follower", follower.address)
    command = [str(word) for word in (BINARY, "bench", "returns", *nodes, *SMALL, "--dir", lab.directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as run:
        try:
            for cue, action in [
                ("NOW: stop", follower.stop),
                ("NOW: bring", follower.start),
                ("in step after", follower.kill),
                ("stayed in step", follower.start),
                ("in step after", run.terminate),
            ]:
                assert any(cue in line for line in run.stdout), cue
                action()
            assert run.stdout.read().endswith("wrong=0 result=ok\n")
        finally:
            run.kill()


def test_a_wrong_answer_fails_the_run(lab, primary):
    given = ("--primary", primary.address, *SMALL)
    bench(lab, "load", *given, "--seed", 1)
    figures, output = bench(lab, "load", *given, "--seed", 2, "--loaded", expect=1)
    assert int(figures["wrong"]) > 0 and "primary answered" in output


def test_a_primary_that_holds_data_is_left_alone(lab, primary):
    primary.call("SET", "precious", "1")
    _, output = bench(lab, "load", "--primary", primary.address, *SMALL, expect=1)
    assert "holds data" in output
    assert primary.call("RANGE", "", "")[2] == [b"precious", b"1"]
