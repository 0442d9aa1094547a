# A script asked for the status just as the member was deposed

- Found by: CI, once, in `pair/takeover_forgets_that_it_was_replaced`. It showed only that the script had exited with 1 and no verdict.
- Cause, the only one found that fits: the script polls the old primary's term while that is being deposed. A deposed primary closes its clients' connections, as Sentinel's clients need.
  One that had just been accepted got no answer, `Node.status()` gave `{}`, and the script ended with a `KeyError`. That never came by itself in 160 runs. With 30 ms between
  connecting and asking it ended 3 runs of 16.
- Fix: the test was wrong. `Node.status()` connects once more if a member closes the connection unanswered, which serves every script. With the same 30 ms, 48 runs of 48 passed.
  A script that ends with an exception now names it and its line in CI's summary.
