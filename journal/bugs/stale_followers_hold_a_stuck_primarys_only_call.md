# Stale followers hold a stuck primary's only call

- **Found by** a tester of the fixes in `src/group`, before any release.
- **How it showed.** With twelve older followers calling, a ship that had the damaged page was not asked in 25 s.
- **Cause.** `PageAppeal` kept a caller until the mender asked it, and the mender backs off to 20 s.
- **Fix.** It asks each caller for every damaged page at once, and then hangs up.
- **Test.** `tests/faults/members/stale_followers_hold_a_stuck_primarys_only_call.py`.
