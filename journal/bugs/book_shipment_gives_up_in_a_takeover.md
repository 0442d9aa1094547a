# The booking example gave up in a takeover

- Found by: a check of the clients.
- Showed: exit 1, which means that another has the slot, for a booking that was made.
- Cause: the reply `TIMEOUT` was not resent, and every failure exited with 1.
- Fix: it is resent with the same ID, and other failures exit with 2.
- Test: `tests/faults/clients/book_shipment_gives_up_in_a_takeover.py`.
