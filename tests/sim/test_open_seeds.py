"""Seeds that show a known issue. Any change to the code can move it to another seed, so a pass is no fix."""

import pytest

from harness import BINARY
from harness.programs import run_program


@pytest.mark.xfail(reason="the commit gets no answer in 20 s", raises=AssertionError, strict=False)
def test_a_commit_is_answered_while_both_standbys_are_full_and_one_is_catching_up():
    run_program(BINARY.with_name("simulate"), "group", "--seed", 470012101)
