# A command that began during a takeover failed

- Showed: `diff`, given a standby, exited with 1.
- Cause: the standby named the dead primary, or none.
- Fix: commands ask it again for 3 s.
- Test: `tests/faults/bulk/command_begun_in_a_takeover_fails.py`.
