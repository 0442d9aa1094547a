# A backup replaced the key that it was encrypted to

- **How it showed:** `backup ADDR vault --encrypt-to vault.pub` reported success. `vault` was then the backup, and nothing could open it or any earlier one.
- **Cause:** every output replaces the file of that name. That could be `primary.key` too.
- **Fix:** an output is refused if the file that it would replace is either kind of secret key. A shell's `>` is beyond our reach.
- **Test:** `test_no_output_replaces_a_secret_key`.
