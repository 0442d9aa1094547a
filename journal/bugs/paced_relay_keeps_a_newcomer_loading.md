# A paced relay kept a newcomer loading

- Found by: work on the fleet, by reading.
- Showed: a new follower below a relay with `--pace 1h` answered LOADING until the relay's next step.
- Cause: its voucher names the primary's version, which the relay would not get before then.
- Fix: the relay asks for that version when a follower has been loading for a second with all that the relay has. At first that worked only above a pace of 10 s, since
  the answer came from the shared chain of paced steps. A second request on a link now gets the newest version.
- Test: `tests/fleet/convergence_test.cpp`.
