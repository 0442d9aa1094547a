# The simulator's auditor missed a clone that held a seat for 40 ms

- **Found by:** a run of 20,000 seeds. The bug was in the test, and the product is unchanged.
- **Showed:** `simulate group --seed 620104353 --count 1` failed with "m1 reports a restore".
- **Cause:** The primary confirmed a clone of m1, which was killed 40 ms after its start. When m1 got those entries it took a new restore id, as [the rule](../../docs/internals/group-protocol.md#a-member-that-is-resumed) says.
  The auditor excused a new id only if a clone's status had shown a newly synced entry, and this clone's never did. That excuse was also too wide: a clone can sync entries and never get the seat.
- **Fix:** `Region` reads the configs that arrive at each member, in entries, parcels and refills. It excuses a name once a run that was seated gets a later config that gives its seat to another machine's run.
- **Still wider than the product:** The auditor does not wait until the run knows that its own seating is committed. As before, a name stays excused for the rest of the seed, and so does a member that inherits its id.
- **Cost:** The auditor decodes the members' messages. It cannot tell two links between the same hosts apart, and could not read 4 messages in 300 seeds. A config that is lost so excuses nothing.
  The old excuse's reads of a clone's status moved the simulated timing, so some seeds with a clone now take another course.
- **Test:** That seed passes, and m1 still takes the same id. Seeds 1000 to 1299 pass before and after. With the test of `seated_at_` taken out of `Recollection::shows_a_later_run`, seed 1 fails with "m0 reports a restore".
