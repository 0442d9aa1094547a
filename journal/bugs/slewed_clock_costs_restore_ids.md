# A time daemon's slew cost paced and absent followers their restore ids

- **Found by:** the tester of [the check for lost time](resumed_follower_finds_that_its_clock_lost_time.md), which caused it. No release had it.
- **Showed:** A clock was corrected by 5 s at chrony's default top rate, 8.33%. Each ship with a pace of a minute or two took a new id, as did one that was away for 45 s. Nothing had been restored, so that broke P3.
- **Cause:** A slew moves the steady clock too, and the margin was 2 s plus 0.1% of the time since the primary's last answer. A quiet follower asks every 30 s, in which a slew makes 2.5 s.
  The simulator hid it by setting 10%, and the unit test slewed only a ship with a live link.
- **Fix:** The margin grows by a fifth of the time that the follower has counted, much as the group's lease assumes. Opposite slews need 18.2%. The simulator runs with the shipped value.
- **Cost:** More resumes are missed, as part of `resumed-unheard`. A follower misses a loss of up to 12 minutes after an hour away, where it was 6 s. Below a relay it asks the primary seldom, so even with a link it can miss about 12 s, or 62 s with a long pace. These figures are worked out, not measured.
- **Test:** `tests/faults/history/slewed_clock_costs_restore_ids.py`, in which a shim stands in for chrony, and `Clocks.NoOtherTroubleWithTimeCostsARestoreId`.
- **Not taken:** A tenth, which covers only one slewing clock.
