# CLIENT INFO broke redis-py

- **Found by:** the tester of clients.
- **How it showed:** `client_info()` raised `KeyError`.
- **Cause:** it requires numeric fields that the reply lacked.
- **Fix:** the reply has them, as 0.
- **Test:** `tests/faults/answers/client_info_breaks_redis_py.py`.
