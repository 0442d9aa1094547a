# A relay below a node with a pace makes no delta for a slice

- **Found by:** the developer who mended [the depot's own pace](depot_makes_no_delta_for_a_slice.md).
- **Showed:** `backup --slice` and `delta make` at such a relay exited with 6 and `LOADING`, every time.
- **Cause:** A node with a pace passes over the version that the primary signs, so it drops requests for signatures. Only its own operator could lift that pace.
- **Fix:** While an operator waits, the relay sends a `SignRequest` with no slices. Each node above that cannot get slices signed lifts its pace for a second, and passes it on. A node of 0.4.0 ignores it.
- **Test:** `tests/faults/tools/relay_below_a_pace_makes_no_delta_for_a_slice.py`. It fails at a7c2afe6, and now takes 0.1 s for the delta.
- **Cost:** A whole follower can make the nodes above it do without their pace, though not beyond their rate or budget. Below a node that will not, the refusal, or the last version that was signed, now comes after 10 s and not at once.
