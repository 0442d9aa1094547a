# Packing a chunk

With cells copied by stamp, one shift of `freight` was 173 MB raw and 40.0 MB through zstd -3. The link is the
bottleneck, at 0.16 s a MB. Adding up the randomness in the workload's fields gave about 17 MB, so more than half of
zstd's output was waste: digits coded as letters, and the same punctuation found again in every record.

These are now the packer's tables. Bodies go in [columns by name](columns-by-name.md). The method and machine are those of [delta-encoding.md](delta-encoding.md).

## Options

| `freight`, 200 MB | Commit | Snapshot MB | Shift MB | 50 ms steps, Mbit/s | Snapshot pack, s | Unpack, s |
|---|---|---:|---:|---:|---:|---:|
| Keys and stamps as columns, whole values, zstd -1 | 747fa9b, fast | 30.2 | 3.42 | 2.64 | 0.71 | 0.41 |
| **Every field a column, zstd -3 for the rest** | 747fa9b, normal | 15.3 | 1.81 | 1.54 | 0.74 | 0.38 |
| The same, zstd -15 | 747fa9b, best | 15.3 | 1.81 | 1.54 | 0.85 | 0.43 |

I expected columns to be several times slower than zstd, and made the fast effort do without them. They cost about
the same to pack, so every effort now has them (bbfb52d). Against plain zstd -3 on a 2,000 MB snapshot, packing takes
11.1 s instead of 8.2, and unpacking 5.6 s instead of 1.8.

A tally by column at 600 MB showed little left. Random fields cost what they must (32.0 bits for 8 hexadecimal
digits, 14.3 for one of 20,000 devices). Times cost nothing once the stamp is known, since the guess from a related
series finds the line through them. Stamps are 16% of a shift, and the tree's structure about 4%. The one clear loss
is an arrival time that is another time plus whole hours, 21 bits where 10 would do. That is 2% of a shift, and
catching it would be tuning to this workload.

| Raw chunk | 64 KiB | 256 KiB | **1 MiB** | 2 MiB |
|---|---:|---:|---:|---:|
| Shift MB, at 200 MB | 1.994 | 1.845 | 1.809 | 1.802 |

## Data that it was not designed on

Up to 8 MB of each under numbered keys, against the same keys and values as one zstd -3 stream. Ours includes a
stamp for each record. These came from a throwaway program.

| Values | Ours / zstd |
|---|---:|
| Paragraphs of Debian's package status | 0.99 |
| Lines of dpkg's log | 0.80 |
| File paths | 0.54 |
| Lines of C++ | 0.79 |
| 32-byte binary structs | 0.79 |
| JSON with 14 optional fields | 0.83 |
| JSON with a UUID, a hash and a date | 0.73 |
| One of 100 fixed rows of 12 numbers | 0.36 |
| One of 1,000 | 0.95 |
| One of 5,000 | **1.65** |
| One of 50,000 | 0.77 |

Columns cannot see that fields repeat together, so a chunk that does not clearly beat a quick zstd estimate is also
packed with its values whole. The loss that remains, at 5,000 rows, comes from packing chunks independently: the
repeated rows fill half a chunk and are sent again in each, where one stream sends them once. Independence is what
allows parallel packing, resuming at any chunk and sharing a body, so it stays.

Transposing fixed-width binary values was not built. Those values go to zstd whole, which already meets the target.
