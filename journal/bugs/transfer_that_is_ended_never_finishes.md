# A transfer that was ended never finished

Found by the tester of failures at scale. A primary with about as much free disk as data ended every snapshot about half way, and the follower never got a version.

**Cause.** The encoder ran ahead until it filled the spools' share of the disk. That share shrinks as unsaved pages grow, so the tail was dropped and the body cut. The next body first sent again what had changed in the staged part, and was cut at the same place.

**Fix.** Bodies take the whole share only if they fit in it whole. Otherwise they run ahead only into the part that lasts, and hold their version, which cost 2 MB here. If one is cut all the same, long bodies no longer run ahead at all, until that costs one its version.

A disk that can spare neither the body nor its version's old pages still ends it. If whole values then change faster than the link carries them, no series of bodies gets there: that would need steps that apply to a partly built tree. With a disk of 92 MB in place of 130, 30 bodies were ended in 150 s; with 105 MB none was. `transfer_that_outlasts_its_old_pages.py` shows it.

**Test.** `Counters.ASnapshotIsCutOnlyOnceThoughTheRoomForItsSpoolKeepsShrinking`, and `tests/faults/transfers/transfer_that_is_ended_never_finishes.py`.
