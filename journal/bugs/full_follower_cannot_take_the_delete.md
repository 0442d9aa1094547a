# A full follower could not take the delete (N1)

- Found by: a check of full disks.
- Showed: 4 to 6 of 6 full followers stayed `no_space` after the data was deleted, most also after a restart.
- Cause: three.
  1. Its source gave it the body that had not fitted again and again, since by numbers of commits that was nearly fresh.
  2. Each free segment counted as 1 MiB of room. A staged tree that is given up frees up to five that are hardly written, and after a restart every hole counted too.
     So a follower with under 1 MiB logged steps as if it had several. The stuck ones all had 400 KB of log, 570 KB of unsaved pages and no free block, so the checkpoint that must precede any staging could never end.
  3. The last 1 MiB was kept for a version whose header names fewer pages. That count can be from before the delete.
- Fix: a follower that has been full gets only bodies that reach its source's newest version. A free segment counts for what was written to it, and on a short disk goes back to the file system at once.
  The reserve is 2 MiB, and who may use it is decided by the pages that the staged tree really adds and drops.
- Wrong guesses: that the cleaner used up the reserve, and that a file must hold it. A reserve of 4 MiB only hid the second cause, and made the third worse.
- Test: `tests/faults/full-disks/full_follower_cannot_take_the_delete.py`, `tests/faults/fleet/full_follower_stays_with_a_cut_off_relay.py`, and `FullDiskHoles` in `tests/replica/full_disk_test.cpp`.
