# A caller could not say that its disk was old

- Found by: a check of the core.
- Showed: exit 0, and 200 confirmed commits were abandoned. 0.2.0 did the same.
- Cause: a follower without an address was judged by its state, and one with a copied witness serves.
- Fix: its report has the doubt, and the furthest point that it had. Nodes of 0.2.0 neither send nor relay these.
- Test: `tests/faults/pair/takeover_trusts_a_machine_put_back.py`.
