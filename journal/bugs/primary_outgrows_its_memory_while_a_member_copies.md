# Primary outgrows its memory while a member copies

- **Found by** the tester of known bugs.
- **How it showed.** With 16 MB of cache the primary passed 800 MiB while a member was replaced over a slow link.
- **Cause.** It kept up to 1 GiB of entries in memory for a refill.
- **Fix.** It keeps 160 MiB at most. A refill that the log has passed is followed at once by a smaller one, without the IDs in between, and a primary that is alone slows commits so that they shrink.
- **Tests.** `tests/faults/members/primary_outgrows_its_memory_while_a_member_copies.py`, and `Copy.EndsThoughAPrimaryThatIsAloneCommitsFasterThanTheLink`.
