# A failing OpenSSL passed for damage or a bug

- Showed: an abort, or blame for the token or the peer.
- Cause: its errors were read as answers.
- Fix: they are waited out or named, and fleet links ignore the host's TLS defaults.
- Test: `tests/faults/surroundings/openssl_policy_aborts_or_misleads.py`.
