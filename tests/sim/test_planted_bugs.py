"""The simulator must find each of these bugs in the group's code. One changed file replaces the real one."""

import json
import shlex
import subprocess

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
    "a commit is counted from an earlier term": ("leader.cpp", "held >= opening_ ? held : 0", "held"),
    "entries are not synced": ("member_files.cpp", "  sync_with_mark(std::move(records));", ""),
    "the mark is not synced": ("member_files.cpp", "health_.insist([&] { file.sync(); });", ""),
    "a short log gets votes": ("election.cpp", "const bool complete =", "const bool complete = true ||"),
    "the lease outlasts the promise": ("leader.cpp", "tuning_.silence / 5 * 4", "tuning_.silence * 2"),
    "a copy leaves out the commit IDs": ("copy_in.cpp", "store.adopt_ids(record,", "store.adopt_ids({},"),
}


def build_with(directory, name, right, planted):
    source = ROOT / "src/group" / name
    text = source.read_text()
    assert text.count(right) == 1
    (directory / name).write_text(text.replace(right, planted))

    commands = json.loads((BUILD / "compile_commands.json").read_text())
    words = shlex.split(next(each["command"] for each in commands if each["file"] == str(source)))
    words[words.index("-o") + 1] = directory / "planted.o"
    words[words.index("-c") + 1] = directory / name
    run_program(*words, "-w", cwd=BUILD)

    link = run_program("ninja", "-t", "commands", "-s", "simulate", cwd=BUILD)
    words = shlex.split(next(part for part in link.split("&&") if " -o " in part))
    at = words.index("-o")
    words[at : at + 2] = [directory / "planted.o", "-o", directory / "simulate"]
    run_program(*words, cwd=BUILD)
    return directory / "simulate"


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(tmp_path, bug):
    simulate = build_with(tmp_path, *BUGS[bug])
    words = [simulate, "group", "--count", "2000", "--jobs", "4", "--max-failures", "1"]
    report = subprocess.run(words, capture_output=True, text=True, timeout=900).stdout
    simulate.unlink()
    print(report)
    assert report.startswith("seed "), report
