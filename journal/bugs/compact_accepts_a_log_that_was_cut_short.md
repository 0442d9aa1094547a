# `compact` accepted a log that was cut short

- Found by: a check of disks.
- Showed: it reported success on data without its last commits, and putting the right log back no longer helped.
- Cause: a log that ends between two records looks whole, and it never asked the witness.
- Fix: it refuses data below the witness's version, a library's too. It only reads the library's witness: opening the store as
  the library does would, with a wrong state directory, cut a torn log and skip past the versions that the right witness knows.
- Test: `tests/faults/damage/compact_accepts_a_log_that_was_cut_short.py`.
