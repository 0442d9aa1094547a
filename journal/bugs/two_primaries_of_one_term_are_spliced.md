# Two primaries of one term are spliced

**Found by** the tester of the safety of groups.

**How it showed.** Both members of a pair took over in one term, since only one used etcd. The loser appended the winner's later entries to its own, and served the mix as `in_step`.

**Cause.** Logs were matched by term and index alone.

**Fix.** Each entry carries a hash of itself and all before it, which appends, answers and votes compare.

**Test.** `tests/faults/seats/two_primaries_of_one_term_are_spliced.py`. `Takeover.OnBothInOneTermSplicesNothing` runs it in the simulator.
