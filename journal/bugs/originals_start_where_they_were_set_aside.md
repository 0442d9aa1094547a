# Originals started where they were set aside

- **Found by:** the tester of the fixes to history.
- **Showed:** A copy took a commit in their place. They were started under their new name, and served without it.
- **Cause:** A witness that moved was compared with no [count further up](../a-durable-witness.md#a-count-further-up).
- **Fix:** It is compared with that of the path at which it last ran.
- **Test:** `tests/faults/history/originals_start_where_they_were_set_aside.py`.
