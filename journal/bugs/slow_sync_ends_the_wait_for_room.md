# A slow sync ended the wait for room

- **Found by:** the developer who traced chance failures. `full-disks/overwrites_are_refused_within_the_margin` failed in two of two runs beside a saturated disk.
- **Showed:** Overwrites got `NOSPACE` within the margin. With some syncs of the data file delayed by 0.8 s, a commit was refused after half a second, while the cleaner was freeing its room.
- **Cause:** The wait went on only while bytes were written or held pages changed. Neither happens while the upkeep waits for a sync.
- **Fix:** A step of the upkeep that has lasted 100 ms is a reason to wait on, unless a write has found the disk full. The bounds stay: 3 s with no progress, and 5 s in all.
- **Cost:** On a slow disk, a commit that cannot fit may get its `NOSPACE` later, within those bounds.
- **A second cause:** With the header's syncs delayed, a commit was refused at its first try, over 5 s after an earlier wait had held up its pipeline. The limit of 5 s counted from the first wait even if others were
  taken in between. So a pipeline that took the disk longer than that still got `NOSPACE` within the margin. The logs of the two failed runs do not tell which of the two causes they met.
- **Second fix:** The 5 s start again when a commit of the same client is taken. So each client still gets an answer every 5 s. To start them again at anyone's commit would have let a few that fit hold up all others' refusals.
- **Tests:** `FullDiskWait.OutlastsASlowSyncOfTheUpkeepButNotAHungOne`, and `full-disks/slow_pipeline_gets_nospace_within_the_margin.py`.
