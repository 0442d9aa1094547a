# A returning standby filled its disk for good

- **Found by** a check of the group's fixes.
- **How it showed.** A standby with less room than the others came back to 86 MB of overwrites and a delete of everything, and stayed `no_space`, also after a restart. So did one whose copy had not fit.
- **Cause.** It was sent entries whatever its room. Unapplied ones cannot be trimmed, so its store had no room to apply them. A copy that failed kept its pages.
- **Fix.** The primary sends an entry only if it fits beside a reserve, unless the majority needs that standby for it. One that has waited 750 ms frees what it can and asks for a copy,
  which must leave the reserve too unless it is smaller. A failed copy's pages are dropped.
  A refusal by the standby was the first plan, but the primary would then send each window again and again, and only the primary knows whom it needs.
  The first try counted a standby as waiting only once it had applied all that it had. Seed 1345 then hung a commit behind a store that was full.
  A fixed 5 s between copies that lacked room failed seed 2296, so one is also tried as soon as the room has doubled.
- **Test.** `tests/faults/group/returning_standby_fills_its_disk_for_good.py`.
