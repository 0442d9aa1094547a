# The archive took a URL for a folder

- **Showed:** `archive ADDR s3://bucket/north` reported success, and filled a local folder named `s3:`.
- **Cause:** Any text passed for a path.
- **Fix:** One check, in `io/local_path.h`, refuses a path whose first part ends in a colon. Options, files of options, the environment, the benchmark and the library all use it.
- **Left:** rclone's own form, `remote:bucket`, passes. It cannot be told from a name with the time in it, such as `backup-12:00`.
- **Test:** `test_every_path_refuses_a_url` in `tests/e2e/test_options.py`, which takes the options from the help.
