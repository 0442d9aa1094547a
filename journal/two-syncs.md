# Two syncs for a reply

**Problem.** A lone primary's reply waited for three syncs: the log, the witness's attribute, and the folder of its [named tally](a-tally-in-a-name.md).

That entry gave two reasons to keep the attribute. It goes along when a deleted witness is put back, and its sync finds a failing witness.
The first needs only that it is set. So the attribute is still set for each batch, but it is synced only in these cases:

- A slot was written too, as at each seal. That sync also finds a failing witness.
- The rename or its sync did not happen, for lack of room or of a descriptor, or because the file has gone.
- The file system has no times of birth, so that another file could pass for the named one.

After a power loss the name is exact. If it is missing, the witness counts as a copy.

| One client on ext4, alternately, with a load of 100 | Three syncs | Two |
|---|---|---|
| Median, ms | 0.82, 3.43, 2.89 | 0.66, 2.35, 2.70 |
| Commits/s | 980, 244, 243 | 533, 313, 244 |

The shared disk's noise is larger than the gain. A unit test counts the syncs.

## Before this is released

The witness's unit tests pass, and so do the fault scripts of `old-disks` and those with `witness`, `tally` or `copied_in_place` in their names. The simulator and the history checker have not been run on it.

One case needs a second reader, since it may narrow P6. The power fails, and then someone puts old data back and renames the very same tally file to its old name, but leaves the attributes alone. The attribute
used to tell that. It may now lack the batches since the last slot. A tool that copies makes a new file, and is told as before.
Likewise, a copy that lacks the name is still known for one, but may know fewer versions.
