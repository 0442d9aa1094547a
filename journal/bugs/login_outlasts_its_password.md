# A login outlasted a change of password

- **Found by:** the documents' own list of limits.
- **How it showed:** a connection that had given a replaced password kept its rights for good.
- **Cause:** rights were checked once.
- **Fix:** a login shares its password's end, and the connection closes then, also in a wait.
- **Test:** `test_an_old_password_expires_however_often_the_node_reloads` in `tests/server/test_reload.py`.
