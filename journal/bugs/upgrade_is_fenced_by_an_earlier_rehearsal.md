# An upgrade was fenced by an earlier rehearsal

- **Found by:** the tester of the fixes to history.
- **Showed:** 0.5.0 was tried on a copy. The primary was later moved to that path under 0.4.0, and was fenced at its upgrade.
- **Cause:** Our [count further up](../a-durable-witness.md#a-count-further-up), which 0.4.0 does not take over.
- **Fix:** A witness with no key of its epoch, as 0.4.0 and the library write it, heeds only counts that are newer than its canary.
- **Test:** `tests/faults/history/upgrade_is_fenced_by_an_earlier_rehearsal.py`.
