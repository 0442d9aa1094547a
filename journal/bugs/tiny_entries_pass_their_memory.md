# Tiny entries passed their memory

- **Found by:** an earlier developer, whose fix was lost. The developer for memory measured it again.
- **How it showed:** with one member of three off, 302,373 commits of `SET k 1`, one to an entry, left 91 MB on the primary's heap. That is 297 bytes each, and they counted as about 150.
  So the limit of 64 MiB and a quarter stood for about 160, and that of 160 for a second refill stood for about 400.
- **Cause:** one figure, the record and 128 bytes, served for the disk, the link and the memory. An entry's structure alone has 152, and its record kept the room that was reserved for it.
- **Fix:** the log counts memory apart, from the real sizes. That count limits the kept entries, and the backlog at which a standby takes a refill instead. A record with twice the room that it needs is shrunk.
- **Not taken:** raising the 128, which also decides windows, parcels and the room on a standby's disk. Moving the membership out of the structure would save 80 bytes, but bounds nothing.
- **Wrong guess:** that entries also kept the megabytes reserved for a transaction's reads. 1,500 of those grew the primary by 8 MiB, presumably since that room is never touched.
- **Cost:** a standby needs a refill after about 260,000 tiny entries, where it was about 440,000.
- **Test:** `Group.TinyEntriesKeepWithinTheirMemory`, which asks malloc. With the old count it found 1.8 MB for a limit of 1 MiB. A script on real programs needs half a million syncs, and did not end in 13 minutes on a busy machine.
