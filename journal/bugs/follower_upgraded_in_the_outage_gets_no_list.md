# promote advised an upgrade that did not help

- **Found by:** a check of the last changes to promotions.
- **Showed:** A follower of 0.1.0 was upgraded during the outage, and promote still refused.
- **Cause:** 0.1.0 kept no list, so the refusal is right. The advice was not.
- **Fix:** The advice and the changelog name 0.2.0. The script checks only that advice.
- **Test:** `tests/faults/pair/takeover_waits_for_followers.py`.
