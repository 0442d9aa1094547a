# The index example died of its own pins

- Found by: a check of the clients.
- Showed: `NOSPACE` within a minute, for other clients too.
- Cause: each round of two pages took a pin of 60 s.
- Fix: a pin of 1 s, renewed with each page, and doubled if it runs out.
- Test: `tests/faults/clients/local_index_dies_of_its_own_pins.py`.
