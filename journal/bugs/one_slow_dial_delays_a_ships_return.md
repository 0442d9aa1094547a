# One slow dial delayed a ship's next return

- Showed: 17 s to use a link that was back, where 0.3.0 took 3.
- Cause: the last attempt's time, even a failure's, was taken for the usual, and dials waited twice that for a lost one.
- Fix: the usual time is the shorter of the last two handshakes that succeeded.
- Test: `tests/faults/surroundings/one_slow_dial_delays_a_ships_return.py`.
