# One large value starts over at each contact (open)

- **Found by:** the developer who made the values of one leaf resume. The README had it without a test.
- **Shows:** A ship's contacts carry 1.5 MB each, and its source restarts between them. After eight contacts and 12 MB it lacks one value of 4 MB. Without the restarts it has it after four.
- **Cause:** A chunk holds whole values, and only whole chunks count toward another body. The part of a chunk is packed bytes, which only the body that made them can go on with.
- **Not fixed, and no fix was built.** The follower could give the hash of the bytes that it has, and the source could skip them if its new chunk begins alike. But that holds only while the target and the packing effort stay the same, and with any further commit they do not. A fix that lasts needs instructions for the part of a value, and a place to stage it. That changes the transfer format, which the last session had no time to check.
- **Test:** `tests/faults/links/large_value_starts_over_at_each_contact.py`, marked `value-starts-over`.
