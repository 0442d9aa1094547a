# A copy of a ticket for the same keys got its records

- Found by: the tester of the fixes to tokens and slices.
- Showed: The holder of a revoked token, or of one for a removed slice whose name was used again, hands in another ship's ticket. `--slice` fits, and the file is made.
- Cause: The operator named only the slice.
- Fix: Once anything has been revoked or removed, `delta make` needs `--for` with the bearer's token, and that must have signed the ticket.
- Test: `test_a_copy_of_a_ticket_for_the_same_keys_needs_its_bearer_named`.
