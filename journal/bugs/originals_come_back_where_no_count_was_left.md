# Originals come back where no count was left

- **Found by:** reading. It was a stated limit of the count of copies.
- **Showed:** A primary ran on copies of its directories in a read-only folder. Its originals were renamed back, and it served without an acknowledged commit. The same happened if the folder itself was renamed and copied.
- **Cause:** The count went only into that folder.
- **Fix:** It also goes into the originals, if they lie under another name of any one folder on the path. If no folder takes it, the machine's memory does. [The options](../a-durable-witness.md#what-cannot-be-told).
- **Still open:** The originals are out of the node's sight or read-only, and the memory is lost. The run on copies then can write nothing that the originals' run reads, and the originals look as after a `chmod`.
- **Test:** This script and `originals_come_back_with_their_folder.py`. `originals_come_back_from_afar_after_a_reboot.py` shows what is open.
