"""Runs each script of the folders beside this file, which shows one bug on the real programs.

A script exits 0 only on the right behaviour. One with a line "# Known issue: NAME" must give the
verdict WRONG in one of 12 runs, so that a fix is noticed, and docs/known-issues.md must have a row
for that name. With CONTROL=1 in the environment every script leaves its trigger out, and must pass.
"""

import contextlib
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from harness import BINARY, PREVIOUS_RELEASE, ROOT

HERE = Path(__file__).resolve().parent
SCRIPTS = sorted(f"{path.parent.name}/{path.stem}" for path in HERE.glob("*/*.py"))
KNOWN_ISSUES = (ROOT / "docs/known-issues.md").read_text()
OPEN = {
    script: found[1]
    for script in SCRIPTS
    if (found := re.search(r"^# Known issue: (.+)$", (HERE / f"{script}.py").read_text(), re.MULTILINE))
}
MARKS = {"# Needs idle cores": pytest.mark.timed, "# Takes minutes": pytest.mark.long}

# With ports, mounts and processes of its own, a script meets no other and can leave nothing behind.
# The shell stays as process 1, to which signals mean something else.
ISOLATED = "unshare --net --pid --fork --kill-child --mount-proc sh -c".split()
ISOLATED += ['ip link set lo up && "$@"; exit', "sh"]


class WrongVerdict(Exception):
    pass


def last_words(errors):
    """The exception that ended a script, and its last place in each file."""
    places = dict(re.findall(r'File ".*/(\w+\.py)", line (\d+)', errors))
    return " ".join([*errors.strip().splitlines()[-1:], *map(":".join, places.items())])


def must_be_wrong(script):
    return script in OPEN and not os.environ.get("CONTROL")


def case(script):
    marks = [pytest.mark.large] if script.startswith("large/") else []
    marks += [mark for line, mark in MARKS.items() if f"\n{line}\n" in (HERE / f"{script}.py").read_text()]
    if must_be_wrong(script):
        marks.append(pytest.mark.xfail(reason=OPEN[script], raises=WrongVerdict, strict=True))
    return pytest.param(script, marks=marks)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("script", map(case, SCRIPTS))
def test_script(script, capfd):
    path = HERE / f"{script}.py"
    if "from previous import" in path.read_text() and not PREVIOUS_RELEASE.exists():
        pytest.skip("needs the previous release, which is built from the git history")
    # Some issues are races, so one right verdict does not show a fix. Any other outcome ends the runs.
    for _ in range(12 if must_be_wrong(script) else 1):
        with scratch_folder() as scratch:
            run_script(path, scratch, capfd)


def run_script(path, scratch, capfd):
    settings = {
        "PYTHONPATH": f"{HERE}:{HERE.parent}",
        "PYTHONUNBUFFERED": "1",
        "TIDEMARK": str(BINARY),
        "TIDEMARK_PREVIOUS": str(PREVIOUS_RELEASE),
        "TMPDIR": scratch,
    }
    command = [*ISOLATED, sys.executable, path]
    done = subprocess.run(command, cwd=ROOT, env=os.environ | settings, stdin=subprocess.DEVNULL, timeout=400)
    output, errors = capfd.readouterr()
    print(output, errors)
    if done.returncode and (verdict := re.search(r"^WRONG: .*", output, re.MULTILINE)):
        raise WrongVerdict(verdict[0])
    # CI's summary shows only the first line of this.
    assert done.returncode == 0, last_words(errors)


@contextlib.contextmanager
def scratch_folder():
    """Unlike pytest's own folders, this one is open to the other users as whom some scripts run nodes."""
    with tempfile.TemporaryDirectory(prefix="faults-") as folder:
        os.chmod(folder, 0o755)
        yield folder


def test_the_known_issues_are_exactly_the_open_scripts():
    assert set(re.findall(r"\| `([\w-]+)` \|$", KNOWN_ISSUES, re.MULTILINE)) == set(OPEN.values())
