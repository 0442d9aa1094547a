# Originals come back where no count was left

- **Found by:** reading. It was a stated limit of the count of copies.
- **Showed:** A primary ran on copies of its directories in a read-only folder. Its originals were renamed back, and it served without an acknowledged commit. The same happened if the folder itself was renamed and copied.
- **Cause:** The count went only into that folder.
- **Fix, in part:** If no folder takes it, the machine's memory does. [The options](../a-durable-witness.md#what-cannot-be-told).
- **Fix of the rest:** The count also goes into every folder further up, and into two of the machine's. [The options, and the proof for what is left](../a-durable-witness.md#a-count-further-up).
- **Test:** This script, `originals_come_back_with_their_folder.py`, `originals_come_back_from_afar_after_a_reboot.py` and `originals_come_back_after_any_run_in_their_place.py`.
