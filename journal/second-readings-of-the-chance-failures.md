# Second readings of the tests that changed after bc8cb862

Testers, models that had written none of these changes, read them. The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| `Node.status` and `Node.call` connect once more after a former primary's close | Weaker but justified: one stray close would go unseen. |
| `test_a_pair_says_for_whom_it_waits_and_what_to_do` sends `ROLE` first | Weaker but justified: it no longer covers a connection that never sent it. |
| `overwrites_are_refused_within_the_margin` runs on idle cores | Weaker, and justified only since `slow-pipeline` now has a script of its own. |
| `Group.whole`, `interrupted_restore_forks_a_member` | Stricter |
| `Ledger.is_held_by`, `PartOfSeeds`, `ARefusedDeleteDoesNotTakeTheNextWithIt`, `power_loss_beside_a_full_standby_stops_reads`, `survivors_show_one_version_and_hold_different_commits`, `witness_wears_the_system_disk` | As strict |
| The fleet's checker knows the empty version in which a skip ends | As strict. It now asks for a gap of three, as its reader advised. A run of 103 nodes passes; that of a thousand was not repeated. |
| The simulator's excuse for a clone follows the configs | As strict overall. Some seeds with clones take another course, so older ones may no longer reach their bugs. |
| The simulator allows a frozen follower one new id | Accepted, after it was narrowed. Such an id now also excuses no step back, as its reader advised. The allowance never expires, and no id is required. |
| The margins of the scripts on mends and leftovers | As strict. The scripts still fail without their fixes. A silence of 25 s is no longer survived, which the known issues say. |
