# `promote` drops the revocations of the peer that it catches up from

- **Found by:** a check of revocations.
- **Showed:** A revoked token was accepted after an ordinary promotion.
- **Cause:** The survey took versions from its peers, and not their lists of revocations.
- **Fix:** It merges every list that it is sent, and `promote` saves the result.
- **Test:** `tests/faults/revocation/promote_drops_the_revocations_of_the_peer_it_catches_up_from.py`, `tests/faults/pair/takeover_forgets_a_revocation.py`.
