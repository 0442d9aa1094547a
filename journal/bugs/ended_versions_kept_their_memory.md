# Ended versions kept their memory

- **Found by:** the developer, when `fleet/slow_crowd_with_large_values_swells_the_primary` failed in two runs of the CI.
- **Showed:** The primary peaked at up to 357 MB, where 320 are allowed. Its old versions kept up to 139 MiB of memory, against a budget of 64.
- **Cause:** The fix for [long transfers](../outlasting-old-pages.md) keeps an ended version while it notes its edits, and holds it anew each time that the budget ends it. So the budget spent its turns on that
  version, and ended no other. It also ended one hold a turn, though a version with several frees nothing until the last.
- **Fix:** No edits are noted while old versions have a third of their memory. The budget ends all transfers of a version together.
- **Wrong guess:** A quarter of the cache as the limit. With a cache of 32 MB that stopped most notes, and the long transfer took 128 s in place of 62.
- **Peaks,** at a load of about 150 on 32 cores: 0.4.0, 248 to 273 MB in three runs. Before that fix for long transfers, 266 to 320 in seven, and 361 in an eighth, which is untraced. With it, 251 to 357 in eight. Now 279 to 302 in four.
- **Test:** That script. It fails without the fix only on a busy machine.
