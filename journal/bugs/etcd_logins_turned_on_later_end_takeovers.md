# No takeover after etcd's logins were turned on

- **How it showed:** members that started before `auth enable`, with client certificates, got 403 for good.
- **Cause:** their requests had no `Accept` header, so etcd took them for its own certificate's user, and did not ask for a login. After a 403 the empty token was kept.
- **Fix:** the header is sent, and any refusal of a request without a token leads to a login.
- **Test:** `tests/faults/surroundings/etcd_logins_turned_on_later_end_takeovers.py`.
