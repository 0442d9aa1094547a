# Restore lists itself through an old relay

- **Found by:** a check of the operator's tools.
- **Showed:** After a refused `restore`, the primary listed a follower "the next primary", and later promotions were refused for its silence.
- **Cause:** The survey called under the primary's own id, and a relay of 0.1.0 reports every caller as a follower.
- **Fix:** A survey that is not a listed follower's uses a reserved id, whose reports the primary drops.
- **Test:** none, since relays of 0.1.0 are refused.
