# depot_makes_no_delta_for_a_slice

- **Finder:** the tester of the operator's tools
- **Kind:** promise (may be mended in the manual)
- **Promise:** O13 ("Any newer node can make the delta"), V10; slices: "as for any follower".
- **How it shows:** A depot with `--pace`, in step and linked, refuses a slice's ticket and `backup --slice` with LOADING "... now", exit 6. By reading that never passes. fleet.md says only that such a relay feeds no slice. Seen besides: a depot that restarted without the primary refuses too (once), and one that has lost the primary exits 0 with a delta to an older version than it serves (2 of 3).
- **Cause** (by reading; paths are below `src/`)**:** `Source::await_slice` (fleet/source/source_slices.cpp) needs the primary's signature, which no paced node can get, and otherwise settles for the last signed version.
- **Runs:** At 55fdac45. 3 of 3 fail; control 2 of 2 pass.
- **Fix:** While an operator waits, the depot asks its source for no pace, and so reaches the version that the primary signs. That takes at most 10 s, and its status shows no pace meanwhile.
  It still refuses if its budget holds it back, and did if [a node above it had a pace](relay_below_a_pace_makes_no_delta_for_a_slice.md). Without the primary it has only the last version that was signed for it.
- **Test:** `tests/faults/tools/depot_makes_no_delta_for_a_slice.py`, and `Slices.ARelayWithAPaceBacksOneUpAndThenKeepsItsPace`.
