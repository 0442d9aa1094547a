# A refused promotion lets a follower leave its ship

- **Found by:** its author's review.
- **How it showed:** after a refused `promote` on a ship's relay, the follower below it turned to a relay on shore.
- **Cause:** the command answers calls with the primary's certificate, and the follower took the handshake for proof that its
  address leads to a primary.
- **Fix:** it counts a primary only by a heartbeat, a redirect or a lasting refusal, which no command sends. A follower of 0.3.0
  still goes by the handshake.
- **Test:** `tests/faults/promotion/refused_promote_lets_a_follower_leave_its_ship.py`.
