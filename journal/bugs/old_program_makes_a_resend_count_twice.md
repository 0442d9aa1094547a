# An old program made a resend count twice

- **Found by:** the tester of upgrades.
- **How it showed:** after 0.3.0 had opened the directory, a resent ADD got `IDREUSED`.
- **Cause:** the record of a computed commit changed with no new format number.
- **Fix:** the header has format 3, which every earlier release refuses before it reads the log. It is raised at the first commit: raising it at the opening let a refused `promote` lock the old release out.
- **Test:** `tests/faults/answers/old_program_makes_a_resend_count_twice.py`.
