# The abandoned file of an earlier try was kept

- Found by: a check of promotions and restores.
- Showed: 100 of 200 abandoned keys were in no file.
- Cause: the file was named by the point held alone, though its content depends on the jump.
- Fix: the name has the jump too.
- Test: `tests/faults/promotion/abandoned_file_of_an_earlier_try_is_kept.py`.
