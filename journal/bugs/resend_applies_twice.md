# Resend applies twice

- **Found by:** a check of damage and mending.
- **Showed:** Without `SINCE`, one ID got `CONFLICT` and then a version. Another was applied again after a promotion, a restore or damage to `ids.*`.
- **Cause:** A conflict was logged only with `SINCE`. Only the primary's store had the IDs.
- **Fix:** Every conflict with an ID is remembered, and `ID` needs `SINCE`. [Sharing IDs](../ids-across-a-promotion.md) came first, and
  [only moved the limit](../what-a-follower-may-say.md).
- **Test:** `tests/faults/damage/resend_*.py`, and `test_an_id_needs_since`.
