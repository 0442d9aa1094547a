# Originals come back where no count was left

- **Found by:** reading. It was a stated limit of the count of copies.
- **Showed:** A primary ran on copies of its directories in a read-only folder. Its originals were renamed back, and it served without an acknowledged commit. The same happened if the folder itself was renamed and copied.
- **Cause:** The count went only into that folder.
- **Fix, in part:** If no folder takes it, the machine's memory does. [The options](../a-durable-witness.md#what-cannot-be-told).
- **Still open:** The memory is lost, or the folder was renamed along. A search for the originals closed most of that, and was taken out for the bugs that it caused.
- **Test:** This script. `originals_come_back_with_their_folder.py` and `originals_come_back_from_afar_after_a_reboot.py` show what is open.
