# The read-only password ran DAMAGE

- **Found by:** a check of credentials.
- **How it showed:** the request was answered, against the manual.
- **Cause:** a wrong right in the table of commands.
- **Fix:** it needs the full password.
- **Test:** `tests/faults/revocation/read_password_runs_an_operators_request.py`.
