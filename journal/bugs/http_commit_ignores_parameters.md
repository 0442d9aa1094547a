# An HTTP commit ignored its parameters

- **Found by:** a check of clients.
- **How it showed:** `?id=` was ignored, so a resend applied twice; `id_base64` was refused.
- **Cause:** the path parsed no query, and only operations' fields were decoded.
- **Fix:** every path under `/v1/` refuses an unknown parameter, and the ID is decoded like any field.
- **Test:** `tests/faults/clients/http_commit_ignores_parameters.py`.
