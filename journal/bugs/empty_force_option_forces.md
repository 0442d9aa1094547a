# `--force=` forced

- Found by: a check of import, export and diff.
- Showed: with an unset variable, `restore --force=$FORCE` abandoned 200 commits.
- Cause: CLI11 reads `--option=` as `--option`: a flag is then true, and any other option takes the next word.
- Fix: one pass over the arguments, by the table of options, makes an empty value a word of its own, refuses it for a
  flag, and refuses an option's name as a value. A lone comma in a list and octal numbers were the same kind of mistake,
  and went too.
- Test: `tests/faults/bulk/empty_force_option_forces.py`, `tests/faults/pair/takeover_again_deposes_the_primary.py`, `tests/e2e/test_options.py`.
