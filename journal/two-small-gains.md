# Two small gains in a follower's page

The profile [at 200 GB](0.5.0-at-200-gb.md) and the study of [a page's cost](page-costs.md) each found a few lines that cost a tenth of a body.
Each was timed alone against 0.5.0.

## Clearing the vector registers after a checksum (236cdcab)

ISA-L 2.30's AVX-512 checksums return without `vzeroupper`, and the SSE code that runs next pays for it. `crc32c()` and `crc64()` now clear the registers.

The run is `tidemark bench catch-up --link fast --hold 2 --lead-in 2`, with files in memory. It seeds one follower, has it follow, and brings it back after a shift.
The figures are that follower's processor seconds for all of it, in three alternate runs of each program. No answer was wrong.

| Machine | Workload | 0.5.0 | With it | Median |
|---|---|---|---|---:|
| Xeon with AVX-512, busy | `freight`, 1,500 MB | 28, 26, 25 | 23, 21, 22 | 15% less |
| The same | `manifests`, 1,000 MB | 27, 29, 24 | 24, 22, 23 | 15% less |
| EPYC without AVX-512, idle | `freight`, 3,000 MB | 51, 49, 49 | 49, 50, 51 | The same |

So the gain belongs to processors on which ISA-L takes that path. On the EPYC the whole run's processor time was 4% higher (366 to 398 s, against 363 to 382),
which three runs cannot tell from noise. The primary's time on the Xeon varied too much to show a gain on `freight`, and fell by about a tenth on `manifests`.

## Counting staged pages (01945d2a)

`StagedTree::staged_bytes()` built the whole table of segments to read one counter, several times for each chunk. It now adds two counters.
The table has an entry for each megabyte of the data file, which is why no small benchmark showed it.

| Data file | One call, before, µs |
|---:|---:|
| 0.5 GB | 3 |
| 6 GB | 31 |
| 45 GB, as at 200 GB of `freight` | 215 |

These time the old call by itself, with a fifth of the segments staged. The profile at 200 GB gave it 11.5% of the body. **The gain in a whole return is not measured yet:**
it is under the noise below about 100 GB.
