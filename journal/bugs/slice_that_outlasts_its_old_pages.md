# A slice's long transfer never finished

- **Found by:** the developer who fixed this for whole followers. It was listed as `long-transfer`. An earlier fix was lost with its machine.
- **Showed:** With a nearly full disk at the source, and values edited faster than the link carries them whole, a ship with a slice had no version after 150 s.
- **Cause:** The source noted no edits when a slice's version had to go, since the next body could not end at an unsigned version. So each new body spent its time on whole values that the ship already had.
- **Fix:** It notes them, and once more up to the version that is signed when the ship asks again. See [the options](../outlasting-old-pages.md#slices).
- **Cost:** The ship's link idles for that second noting, 0.1 to 0.8 s for each ended body. The edits' memory has the same bound as before.
- **Test:** `tests/faults/transfers/slice_that_outlasts_its_old_pages.py`, unchanged.
