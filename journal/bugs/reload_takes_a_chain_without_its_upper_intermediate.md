# A reload took a chain without its upper intermediate

- **Found by:** the tester of the guards.
- **How it showed:** no client could connect after SIGHUP.
- **Cause:** only the first link was compared, and OpenSSL takes a cut BEGIN line for a comment.
- **Fix:** the whole chain is compared with the one in use, and a file that ends in such a line is refused.
- **Test:** `tests/faults/answers/reload_takes_a_chain_without_its_upper_intermediate.py`.
