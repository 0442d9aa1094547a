# A takeover that had timed out forked a pair

- **Found by** a check of the promises, before any release.
- **How it showed.** `takeover` got no answer from a frozen primary, and was run on the standby. The primary woke, and both took commits.
- **Cause.** The order had waited in its socket.
- **Fix.** The command sends it only once the member has answered a `PING`.
- **Test.** `tests/faults/group/takeover_that_timed_out_forks_a_pair.py`.
