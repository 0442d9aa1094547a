# The rescue of a single primary fails

**Found by** the developer who fixed `rescue_is_refused_after_a_failed_commit`.

**How it showed.** The manual's steps for a file that was replaced or cut short failed in three of ten cases. With a cut `primary.key`, `restore` exits with 2. With a
replaced witness it exits with 6. With half a `data` file, `backup` exits with 3.

**Cause.** The manual gave one procedure for all files. Each refusal is right: the key is gone, nothing shows that the backup has every commit, and the pages are gone.

**Fix.** The manual has the steps for each case. I ran five files, each replaced and cut, and found no state from which nothing leads on, so the programs are unchanged.
Pages that were cut off and that no other node has are lost, and are given up.

**Test.** `tests/faults/members/rescue_of_a_single_primary_fails.py`.
