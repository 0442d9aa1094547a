# A takeover that was refused kept the pair down

- Found by: the tester of [the fix of takeovers](takeover_after_a_glimpse_of_the_successor.md). It is older than that fix.
- Showed: one member had gone on alone and died, and a depot showed its version to the other. Status there advised `takeover`, which exited with 6. With both back, the pair never became whole.
- Cause: a member judged what followers had shown it only once it led. By then it had written the first entry of a later term, and so was fenced with a log that could not follow the other's.
- Fix: a member that has been shown a signed version past its log does not go on alone, with or without `--force`, and its status says so.
- Left: a follower that first calls after the takeover still fences it, as it must.
- Test: `tests/faults/pair/refused_takeover_stops_the_pair.py`.
