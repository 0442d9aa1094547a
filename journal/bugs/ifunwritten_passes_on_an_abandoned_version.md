# IFUNWRITTEN passed on an abandoned version

- **Found by:** the tester of known bugs.
- **How it showed:** after a promotion, a client overwrote a booking that it had never seen.
- **Cause:** the check compared numbers only.
- **Fix:** a version that the lineage lacks, or that is ahead, fails the condition. See [the design](../conditions-fail-closed.md).
- **Test:** `tests/faults/answers/ifunwritten_passes_on_an_abandoned_version.py`.
