# The cleaner takes the room of the delete that it works for

- **Found by:** a seed of `AnyMix`, which failed only with the threads of a machine of many cores.
- **Showed:** On a disk that it had filled, a primary refused a delete after 5 s. That needed 2.0 MB. There were 1.2 to 1.9 MB, and old snapshots kept 1 or 2 MiB more.
- **Cause:** Snapshots of the current version keep a pass's victims for a moment, and the next pass began before they were free or took them at once. I had first suspected a pin, but there was none.
- **Fix:** No pass begins while the room and those segments are enough for the commit that waits.
- **Test:** `ManyCores/AnyMix.LeavesNoNodeStuckOnASmallerDisk`.
