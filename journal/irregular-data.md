# Shapes on irregular records

This page checks `page-costs.md`. Its "patch 1" clears the vector registers, and "patch 2" is shapes.

**Build one pass. Do not change the record format for these shapes.** Shapes and steady fields gave nothing on `manifests`. One pass kept its gain.

Figures are **measured** unless marked **reckoned**. Bytes come from one seed. Times are median processor time on a busy machine, so trust the ratios. Every root was checked.

## Bytes

The real sets are Debian's packages, GeoNames cities, OurAirports and US flights, as JSON.

| |`manifests`|`freight`|Debian|Cities|Airports|Flights|
|---|---:|---:|---:|---:|---:|---:|
|Keys and values, MB|501|456|54.5|26.9|2.35|1.96|
|zstd's ratio on leaves (level 1, trained 8 KiB dictionary)|3.0|4.9|3.3|5.3|4.9|5.5|
|Stored over keys and values, today|0.40|0.22|0.34|0.20|0.24|0.20|
|With shapes|0.40|0.11|0.34|0.20|0.24|0.13|
|Snapshot, MB|96.4|38.7|12.3|2.15|0.357|0.095|
|Sorted, `zstd -3`, MB|123.3|88.6|12.1|4.44|0.412|0.303|
|Leaves, and rows, stored by a shape, %|0|99.8|0|0|0|87|
|Rows fitting one of 64 shapes a table, %|71|100|7|75|37|100|
|A shape for each row: bytes against zstd (reckoned)|−1%|−51%|+3%|−13%|+19%|−42%|
|An ideal JSON coder, likewise (reckoned)|−50%|−51%|−24%|−45%|−32%|−69%|

`manifests` compresses a little worse than any real set, so it is the harsh end. Yet three of the four real sets also got no shape.

A shape for each row gains little because the prototype leaves text uncompressed. Only 10% of shipments fit one.

The ideal coder is a count of bits, with no decoder. On `manifests` it needs 5,400 row layouts and entropy coding. It still sends text to zstd, which takes 6 of zstd's 19 µs a leaf, before any parsing.

## A shift, and the follower

The cache is 4%. One pass includes patch 1.

| |`manifests`|`freight`|
|---|---:|---:|
|Log, `zstd -3`, MB|60.7|35.6|
|Sorted last values, `zstd -3`, MB|14.5|8.99|
|**Delta, MB**|**12.94**|**4.48**|
|With steady fields, 256 spans|12.94|3.75|
|With an exact base|10.12|3.63|
|**µs a page, delta / snapshot** (51 / 24 runs): today|66 / 53|65 / 39|
|Patch 1|60 / 45|57 / 29|
|Patches 1 and 2|60 / 45|26 / 16|
|One pass, no shapes|**39 / 38**|31 / 25|
|**Following, cores** (5 runs): today|0.53|0.48|
|Patch 1|0.47|0.42|
|Patches 1 and 2|0.48|0.24|
|One pass, no shapes|**0.27**|0.23|

In the same order, Debian's snapshot took 31, 29, 30 and 21 µs a page, and the cities' took 34, 34, 35 and 25. The other two are too small to time.

One pass still flatters: it has no log, cleaner or dictionary training, and does not hash held leaves. **It aborted on Debian,** since it lacks large values. Its 21 µs is with 653 long values cut short.

**The packer is no artefact, but `freight` flatters it.** It halves the sorted last values there, and saves 11% on `manifests`. On real snapshots it ranges from 2% worse than zstd to 69% better. The delta still beats the log 4.7 times, against 7.9.

## 200 GB of `manifests` today (reckoned, as 400 times the run)

- The directory is 82 GB when seeded, and about 105 GB after following. `freight` gives 42 and 56.
- A shift's delta is 5.2 GB, or **860 s at 6 MB/s**. `freight` gives 1.8 GB and 300 s.
- Applying it takes about 790 core-seconds, with a warm cache.
- A snapshot is 39 GB, or 107 minutes.

## Verdict

1. Take patch 1 now.
2. Put the effort into one pass, with large values. Beyond patch 1, it takes 35% off a delta, 15% off a snapshot and 43% off following.
3. Shelve shapes and steady fields until the user's own records are seen to fit.
4. Report `manifests` beside `freight`. On such data a ship waits for its link, which one pass does not shorten. An exact base would save 22%.

The generator has 249 lines. It makes 97 MB/s against `freight`'s 163, and holds 1.2 GB against 1.4 at the 200 GB setting. GCC and Clang gave the same bytes.
