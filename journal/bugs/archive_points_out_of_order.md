# An archive's points were out of order, and `--at` took the wrong one

A point gets its id when it is asked for. If a large file's request was held up, as in a takeover, the small one that was asked for next was answered first. The ids then ran
against the versions, and `restore --at V` gave the point before V. An undo by `diff` then deleted 126 good keys. An independent record found it.

The writer now refuses an answer that is out of order with another open one, and asks again. Sorting in each reader was the other way, but the notes, the plan and the
pruning all go by ids. Holding small files back until the large one is answered would have stopped the archive behind one silent connection.
`tests/faults/bulk/archive_points_out_of_order.py` shows it.
