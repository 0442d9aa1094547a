# Founding spoils a log that could be mended

- **Found by:** a check of the group.
- **Showed:** A primary with a damaged log, once started with `--group`, ran neither way.
- **Cause:** `DIR/member` was written before the witness was checked.
- **Fix:** The check comes first, and a refusal changes nothing.
- **Test:** `tests/faults/group/founding_spoils_a_log_that_could_be_mended.py`.
