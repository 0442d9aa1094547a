# After a full disk, no transfer resumed

- **Found by** the tester of "whole followers and relays".
- **How it showed:** A value of 5 MB never arrived on contacts of 1 MB.
- **Cause:** Only a whole chunk ended the wish for a fresh body, and a source resumes nothing for that.
- **Fix:** The wish ends when the body that answers it begins.
- **Test:** `tests/faults/links/transfer_never_resumes_after_a_full_disk.py`.
