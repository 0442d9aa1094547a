# A refused promotion converts a witness

- **Found by:** a check of the operator's tools, as a lead.
- **Showed:** After this release's `promote` or `restore` had refused, 0.2.0 would not start on that directory.
- **Cause:** Opening a witness sealed it at once, which needs format 3.
- **Fix:** A witness of an older format is converted at its first change, or when a server first looks after it. A promotion
  that catches up before it is refused has run as a follower, and so has converted it.
- **Test:** `tests/faults/promotion/refused_promote_converts_a_witness.py`.
