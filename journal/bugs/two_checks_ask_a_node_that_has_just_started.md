# Two checks ask a node that has just started

Both failed once in a whole run of fd5ec60a, beside the set-up at 200 GB. In both the nodes did what the manual says.

| Test | Cause | Change |
|---|---|---|
| `test_a_refilled_slice_costs_about_what_changed` | The benchmark's last check read a slice as soon as its status had the root. A follower that has just started answers `LOADING` until it has asked the primary. | The check waits until the slice is served, as it did for whole followers. |
| `test_a_primary_and_its_follower_keep_all_but_the_deleted_text[stop]` | It compared `root_hash` at once after a primary's start. That is the root of the newest signed version, and was still empty. | It waits until that version is the current one, and then compares as before. |

## On starved cores

The tests of real servers then ran again on 14 cores with a load of about 110, to bring out more races.

- `test_a_group_and_its_fleet_go_through_a_calm_return_and_one_with_losses` failed. The benchmark asked for a ship's own delta with the half second that it allows when it looks for the primary. It now uses the member's ordinary timeout.
- `test_forwarded_requests_keep_the_promises_under_faults` broke no promise, but checked only 14 reads of one kind where it demands over 20, for a pair and for a group. Its clients had too little processor time. It is unchanged.
