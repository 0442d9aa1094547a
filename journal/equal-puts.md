# Equal puts, refilled tables, and a restored primary

## The problem

An import of the database's own export changed no value, and cost each whole follower a snapshot: 97 to 100% of its bytes ([the stress test](0.5.0-stress-test.md)). A slice whose table was emptied and
refilled paid 11 times the real change. After a restore of the primary, every follower takes a snapshot. In all three the follower has nearly every row, and the source does not know it.

## Options

| Option | Verdict |
|---|---|
| Keep "last changed" in the cell, beside "last written" | Not built. The cell's `written` field takes 8 more bytes, so a reload would split nearly every leaf, and `IFUNWRITTEN` reads that field. The tree would differ between members of 0.5.0 and 0.6.0. It does nothing for a table that is emptied first, nor for a restore. |
| The source notes which puts were equal | Not built. The notes must outlast restarts and reach every relay, and they too miss an emptied table. |
| The follower sends a short hash of each row | Not built. A row of `freight` packs to about 11 bytes, so a tenth is one byte. Two bytes a row miss one changed row in 65,536, which at 40,000 changes fails every other body. |
| Hashes of groups, halved where they differ | Not built. About seven round trips for each range, and as many bytes as the next row. |
| **The follower sends sums of row hashes until the source can list the difference** | Built. About 24 bytes for each changed row, and nothing for an equal one. No tree, file or frame changes. |

The sums are the rateless invertible Bloom table of Yang, Gilad and Alizadeh (SIGCOMM 2024), written here from memory of its idea, with integers in place of its square root.

## The design

1. **Steps.** An equal value goes as a byte patch of one copy, which 0.5.0 applies. Before, it was a field patch with all of the value's punctuation, some 90 raw bytes, so a reload's steps passed 4 MiB and left gaps.
   A step may also reach 32 MiB while its patches spare more than it has, as paced steps always could. Beyond that there is still a gap, which a follower of 0.6.0 crosses as below.
   A spooled body with an exact base was not built: only followers of 0.5.0, and edits to every row in one huge step, would gain by it.
2. **Deltas.** `ValueQuery` asked for prints of large values. It now goes on to rows, in the same frames and with the same lender, tries and retry. It samples 24 leaves, asks about those that were rewritten, and compares all only if that promises
   a quarter of the delta. So an ordinary return pays some dozens of reads and at most one round trip. A follower that is in a body is not asked, or the link would stand idle between bodies.
3. **No keys travel.** A row's hash covers the key before it. So a match also proves that the row is the next one held, and a deleted row spoils just its successor. An emptied table needs nothing more.
4. **The source keeps** 4 bytes for each changed row, within its budget for prints. Past that, the rest goes whole.

## Figures

Single runs on a busy machine. Bytes are both ways, as a part of a snapshot in the packing of the day, with 2% of the rows changed.

| `tidemark bench reload --size-mb 200` | Snapshot | Connected | Away: down and up | Away |
|---|---:|---:|---:|---:|
| `freight` | 16 MB | 4.0% | 0.64 and 0.69 MB | 8.3% |
| `manifests` | 24 MB | 5.2% | 0.97 and 0.60 MB | 6.4% |
| `freight`, with a copy in place of the empty patch | | 4.1% | 1.03 and 0.69 MB | 11.6% |
| `manifests`, likewise | | 5.0% | 1.73 and 0.60 MB | 9.8% |

The connected follower gains only by the steps, and the other only by the comparison, since the primary restarts in between. A connected follower of 0.5.0 paid 4.0% in `reload_costs_a_snapshot.py`.
On the stress test's shipments, before the empty patch, a return cost 53% with 15% of the rows changed, and with all changed the question cost under 10 kB. The slice's case is `bench refill`.

## Wrong guesses

- That an equal row in a step costs nothing. The copy's length costs about 3 bits. A compared delta goes only to its own follower, so it has an empty patch instead.
- That smaller steps in the count of sums would save bytes. They cost more, since every range was asked with a guess of 0 until the first had been solved. Now one batch is solved first.

## What stands in the way: disk

Each leaf has new stamps, so each is written again, and the old one stays until the new version is saved. The peak is a whole copy. The saver does not try a patch for a leaf with mostly new stamps. With that rule taken out, a connected follower
grew by 29% on `freight` and 15% on `manifests`, in place of 101%, and the returning one on `freight` still by 99%. Stamps lie between the cells, so a byte patch pays about 6 bytes a row, against 30 to 35 for the row itself.
Under a tenth needs a kind of record that says "that record, with these stamps", and staging that uses it. That changes the stored format, and makes every cold read of such a leaf two reads until the cleaner folds it.

A restored primary needed no comparison: see [after a restore](after-a-restore.md).

## Limits

- A source's comparisons share one worker with its surveys, and read each rewritten leaf once more. Nothing has been run above 500 MB.
- A comparison is not resumed after a lost link. After three tries the follower gets a plain delta.
- A relay does not pass a compared delta on. Its followers compare with it once it has the version.

## Tried by someone else

300,000 rows, of which 60 had large values, were put again four times: plainly, into an emptied table, with deletes, and with kills of the primary, a relay and ships during the comparison. Commits went on meanwhile.
The followers were whole ones, slices, a paced one, one of 0.5.0 and one below a relay of 0.5.0. In four such runs every root and slice was right, no body was refused, and `WATCH` and `IFUNWRITTEN` saw each equal put.

| Found | Before | Now |
|---|---:|---:|
| A follower of 0.5.0 that had taken the delta whole marked it as not worth comparing, so later followers took it too. | 100% | 5% |
| Only rows or only large values were compared, whichever had more bytes. Here the large ones had 7%. | 12% | 5% |
| The paced ship still paid nearly all in two rounds of one run, at a load of 100. Nine other rounds cost it 5 to 11%, so this was not traced. It may have taken another's body as a bridge over the gap in the steps. | 100% | 92 and 94% |
