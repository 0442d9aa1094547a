"""The simulator must find each of these bugs in the group's code. One changed file replaces the real one.

All of this is computing, so it is niced: other tests' servers run beside it.
"""

import json
import shlex
import subprocess
from pathlib import Path

import pytest
from harness import BINARY, ROOT, run_program

BUILD = BINARY.parent

# The file, the code that is right, and the code that is planted.
BUGS = {
    "a term is not synced": (
        "member_files.cpp",
        "log_->resume();",
        "log_->resume(); saved_.state.term = 1; saved_.state.voted_for = 0;",
    ),
    "entries are not synced": ("member_files.cpp", "  sync_with_mark(std::move(records));", ""),
    "a short log gets votes": ("election.cpp", "const bool complete =", "const bool complete = true ||"),
    "the lease outlasts the promise": ("lease.cpp", "tuning.silence / 5 * 4", "tuning.silence * 2"),
    "a copy leaves out the commit IDs": ("refill_in.cpp", "ids().adopt(record,", "ids().adopt({},"),
    "a disk has the vote": (
        "quorum.cpp",
        "process.run != 0 && member.run == process.run",
        "process.memory >= Memory::kWhole",
    ),
    "a run is confirmed in one step": (
        "quorum.cpp",
        "(member->seat == Seat::kPending && member->run == process.run)",
        "true",
    ),
    "a full house elects nobody": ("quorum.cpp", "if (house_has(config, word_of(voters)))", "if (false)"),
    "no seat is marked away": ("seat_keeper.cpp", "if (!next) next = away_step();", ""),
    "a restarted run goes on alone": ("quorum.cpp", " && counts(*config.find(candidate.id), candidate)", ""),
    "a read after ROLE waits for nobody": ("lease.cpp", "promised > confirmations_.front().after", "true"),
}

# These need faults in an order that few seeds draw, so each names its scenario first.
RARE_BUGS = {
    "the mark is not synced": (
        "MemberFiles.*",
        "member_files.cpp",
        "health_.insist([&] { file.sync(); });",
        "",
    ),
    "a commit is counted from an earlier term": (
        "Seats.AnEntryOfAnEarlierTermIsNotCommittedJustBecauseAMajorityHasIt",
        "leader.cpp",
        "if (held >= roster_.opening()) ",
        "",
    ),
    "old answers make a full house": (
        "Seats.AnswersOfRunsThatWereNeverThereTogetherMakeNoFullHouse",
        "roster.cpp",
        "having(house_from)",
        "having(house_from == UINT64_MAX ? house_from : 0)",
    ),
    "a run votes that was not polled": (
        "Seats.AVoteCountsOnlyFromTheRunThatAnsweredThePoll",
        "election.cpp",
        "polled->second.run != from.run",
        "false",
    ),
    "a majority elects without etcd": (
        "Seats.WithoutEtcdAMajorityElectsOnlyForAnOperator",
        "election.cpp",
        "const bool by_quorum =",
        "const bool by_quorum = true ||",
    ),
    "force outlasts its command": (
        "Seats.ForceTrustsTheDisksOnlyOnce",
        "takeover.cpp",
        "if (has_lapsed(*order_))",
        "if (false)",
    ),
    "a member without a log answers no standby": (
        "Seats.AnImageFromAnyMomentOfTheFoundingLeadsNobody",
        "group_member.cpp",
        "joining_.note_lead(from, group)",
        "{}",
    ),
    "one of three goes on alone": (
        "Seats.OneOfThreeNeverGoesOnAlone",
        "quorum.cpp",
        "config.is_pair() && ",
        "",
    ),
    "two present seats are a pair": (
        "FaultTable.OneOfThreeIsToldToTakeOverAfterAnother",
        "quorum.cpp",
        "config.is_pair() && ",
        "config.present() == 2 && ",
    ),
    "an emptied member has its namesake's seat": (
        "Seats.AReplacedMachineMakesNoFullHouseWithAnImage",
        "joining.cpp",
        "| 1U : from.id;",
        "| 1U : config.namesake(from) ? config.namesake(from)->id : from.id;",
    ),
    "a member shows nobody its version": ("Limits.*", "fence_relay.cpp", "if (newest_ &&", "if (false &&"),
    "clones take turns": (
        "Seats.APrimaryKeepsToTheRunThatStillAnswers",
        "roster.cpp",
        "!is_recent(old, old.heard)",
        "true",
    ),
    "there is no trial entry": (
        "Seats.ASilentOneKeepsItsVoteWhileTheRestCannotSync",
        "seat_keeper.cpp",
        "!passes_trial(*next)",
        "false",
    ),
    "one goes on alone before etcd knows": (
        "FaultTable.EtcdLetsOnlyOne*",
        "roster.cpp",
        "alone ? Alone::kOnceRecorded",
        "alone ? Alone::kYes",
    ),
}


def build_with(directory, program, name, right, planted):
    source = ROOT / "src/group" / name
    text = source.read_text()
    assert text.count(right) == 1
    (directory / name).write_text(text.replace(right, planted))

    # The whole batch is replaced, since the compiler may have inlined this source's code in the others.
    include = f'#include "{source}"'
    commands = json.loads((BUILD / "compile_commands.json").read_text())
    batch = next(
        each for each in commands if each["file"] == str(source) or include in Path(each["file"]).read_text()
    )
    text = include if batch["file"] == str(source) else Path(batch["file"]).read_text()
    (directory / "batch.cpp").write_text(text.replace(include, f'#include "{name}"'))
    words = shlex.split(batch["command"])
    words[words.index("-o") + 1] = directory / "planted.o"
    words[words.index("-c") + 1] = directory / "batch.cpp"
    run_program("nice", *words, "-w", "-Og", "-g0", cwd=BUILD, timeout=900)

    link = run_program("ninja", "-t", "commands", "-s", program, cwd=BUILD)
    words = shlex.split(next(part for part in link.split("&&") if " -o " in part))
    at = words.index("-o")
    words[at : at + 2] = [directory / "planted.o", "-o", directory / program]
    # Debugging sections would be most of the link's time, and of what it writes.
    run_program("nice", *words, "-Wl,--strip-debug", cwd=BUILD)
    return directory / program


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(tmp_path, bug):
    simulate = build_with(tmp_path, "simulate", *BUGS[bug])
    words = [simulate, "group", "--count", "2000", "--jobs", "4", "--max-failures", "1"]
    # The first failure is enough. `timeout` passes the signal on to the workers, which are at other seeds.
    with subprocess.Popen(["timeout", "900", "nice", *words], stdout=subprocess.PIPE, text=True) as run:
        report = run.stdout.readline()
        run.terminate()
    simulate.unlink()
    print(report)
    assert report.startswith("seed "), report


@pytest.mark.parametrize("bug", RARE_BUGS)
def test_a_rare_planted_bug_is_found(tmp_path, bug):
    scenario, *change = RARE_BUGS[bug]
    tests = build_with(tmp_path, "sim_test", *change)
    report = subprocess.run(
        ["nice", tests, f"--gtest_filter={scenario}"], capture_output=True, text=True, timeout=900
    ).stdout
    tests.unlink()
    print(report)
    assert "[  FAILED  ]" in report, report
