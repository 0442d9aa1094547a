# Two of five rolled back to when they were a pair

**Found by** the tester of the safety of groups.

**How it showed.** A pair grew to five. Its first two members were rolled back to before that, and led without 200 commits.

**Cause.** To them it looked like a restart of the pair, which must work. No rule on seats can tell the two apart.

**Fix.** A run that is not confirmed neither stands nor answers a poll until it has heard each address in `--members` that its config has never known, and that holds no more. This is only a guard: an image that takes the list back too still leads until it meets one of the others.

**Test.** `tests/faults/seats/two_of_five_rolled_back_to_when_they_were_a_pair.py`. `Limits.*` test what holds then.
