# A slow standby is chosen, and stops a group of three

**Found by** the tester of the core. Release 0.4.0 has it too.

**How it showed.** One standby of three had a slow disk and a cold cache, and lagged by 12 s with `in_step` true. A switchover chose it, or it won with the last entry, and no commit was taken for over a minute beside a sound standby.

**Cause.** How far a member is behind was measured only in bytes, and 1 MiB of short puts is minutes of cold reads. The standby's own measure of lateness started again at each mark, so it was often false under a steady lag.

**Fix.** A standby that lacks what the primary showed 1.5 s ago cannot succeed while another has it, and heirs are ranked by what they have applied. A winner that would need over 5 s at its pace hands the term on.
Commits now go on at once after a switchover, and after 3 s if the primary is killed.

The rule is relative, since a pair's only standby may be seconds behind for as long as the load lasts, and must still be able to take over.

**Test.** `tests/faults/members/slow_standby_is_chosen_and_stops_a_group_of_three.py`, and `Group.AStandbyWithFewBytes…` in the simulator.
