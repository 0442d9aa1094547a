# Two checks ask a node that has just started

Both failed once in a whole run of fd5ec60a, beside the set-up at 200 GB. In both the nodes did what the manual says.

| Test | Cause | Change |
|---|---|---|
| `test_a_refilled_slice_costs_about_what_changed` | The benchmark's last check read a slice as soon as its status had the root. A follower that has just started answers `LOADING` until it has asked the primary. | The check waits until the slice is served, as it did for whole followers. |
| `test_a_primary_and_its_follower_keep_all_but_the_deleted_text[stop]` | It compared `root_hash` at once after a primary's start. That is the root of the newest signed version, and was still empty. | It waits until that version is the current one, and then compares as before. |
