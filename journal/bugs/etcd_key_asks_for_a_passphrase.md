# An encrypted `--etcd-key` asked for its passphrase

- Showed: found by reading: a request to etcd would wait on the terminal.
- Cause: that is OpenSSL's default.
- Fix: the key is refused in words.
- Test: `tests/etcd/test_etcd.py`.
