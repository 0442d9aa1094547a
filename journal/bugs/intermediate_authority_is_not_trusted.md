# An intermediate authority was not trusted

- Found by: the tester of assumptions about libraries.
- Showed: With the issuing authority as `--etcd-ca` or `--tls-ca`, the group never formed, and `status` failed.
- Cause: Without `X509_V_FLAG_PARTIAL_CHAIN`, only a self-signed certificate is an anchor.
- Fix: The flag is set where a file is given.
- Test: `tests/faults/members/intermediate_authority_is_not_trusted.py`.
