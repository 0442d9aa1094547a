# A rolled-back primary's own header fenced the true primary

- Found by: the history checker.
- Showed: no commit went through after the true disk was put back.
- Cause: a cut-off relay saved as evidence the header that the rolled-back primary showed when it dialled its former addresses.
- Fix: only what a follower shows is saved.
- Test: the fault `false_history` of `tests/history`.
