# A rate in bits was read as bytes

- Found by: a search for other options that do not mean what was typed.
- Showed: `--max-rate 10Mb/s` allowed 80 Mbit/s, and `10MBps` only 10.
- Cause: units are read in any case.
- Fix: spellings whose usual meaning is the other one are refused, with the two that are clear.
- Test: `test_bad_usage_names_the_cause_and_creates_nothing` in `tests/e2e/test_options.py`.
