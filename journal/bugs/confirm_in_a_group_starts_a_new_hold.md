# `token confirm` in a group started a new hold

- Found by: the benchmark on several machines, whose group is founded by a restored copy.
- Showed: `TOKEN CONFIRM` answered OK, and in 3 groups of 12 the primary still fed nobody. A second one worked.
- Cause: a primary whose list is in doubt starts a hold whenever none stands. It could do so between the end of the restore's hold and the end of the doubt.
  The confirmation looked for such a hold in the gate, which hears of it a moment later.
- Fix: the doubt ends as soon as the first hold has, and the confirmation looks in the list itself.
- Test: `tests/faults/grants/confirm_in_a_group_starts_a_new_hold.py`.
