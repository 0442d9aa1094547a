"""Live checks must fail a program that breaks their promise. A wrapper around the real one does that."""

import shutil

import pytest
from harness import BINARY
from history import driver
from history.checker import check

WRAPPER = """#!/bin/bash
words=("$@")
drop() {{
  for i in "${{!words[@]}}"; do [[ ${{words[i]-}} == "$1" ]] && unset "words[i]" "words[i+1]"; done
}}
{sabotage}
exec {binary} "${{words[@]}}"
"""

SABOTAGE = {
    "the proxy is bypassed": ("drop --proxy", "cut", "proxy"),
    "the pace is ignored": ("drop --pace", "pace", "relays"),
    "staged pages are forgotten": ('rm -f "$2/staging" "$2/inbox"', "resume", "resume"),
    "absent followers are forgotten": ('rm -f "$2/followers" "$2/fleet" "$2/fleet.ids"', "tree", "status"),
}


@pytest.mark.parametrize("case", SABOTAGE)
def test_a_sabotaged_program_fails(tmp_path, case):
    sabotage, scenario, promise = SABOTAGE[case]
    wrapper = tmp_path / "tidemark"
    wrapper.write_text(WRAPPER.format(sabotage=sabotage, binary=BINARY))
    wrapper.chmod(0o755)
    report = check(driver.run(wrapper, tmp_path, driver.Plan([scenario])))
    assert promise in report.broken, report
    shutil.rmtree(tmp_path)
