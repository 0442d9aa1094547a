# Errors repeated a password from the command line

- Showed: `--proxy-password WORD`, and an etcd URL whose password holds a comma.
- Cause: stray words were listed whole, and each URL was checked by itself.
- Fix: only an unknown option's name is given, and all URLs are checked for a login first.
- Test: `tests/e2e/test_proxy_login.py`.
