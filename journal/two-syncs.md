# Two syncs for a reply

**Problem.** A lone primary's reply waited for three syncs: the log, the witness's attribute, and the folder of its [named tally](a-tally-in-a-name.md).

## Options

| Option | Verdict |
|---|---|
| Sync only the name, and leave the attribute unsynced (0533dff6) | It narrows promise P6. After a power loss, a tool that follows renames could give the very same file its old name, and the attribute that used to tell would lack the last batches. A copy without the name would also know fewer versions. |
| **The same, but the name's folder takes the attribute too** | Built. One sync of the folder makes both signs last. A tool that leaves attributes alone leaves the folder's, and one that puts them back would have put back the witness's. |
| One sync | [Not to be had](a-tally-that-moves-on.md#one-wait-is-not-to-be-had) |

The witness's own attribute is still set for each batch, since it goes along when a deleted witness is put back. It is synced with each new header, and whenever the folder cannot take its part.
That includes [any file system but ext4, XFS and tmpfs](breaking-syncs-restores-and-mending.md).
A new tally file gets a new folder, or the count of a witness that was lost would make its successor pass for a copy.

The simulated disk loses a folder's attribute and its entries independently. 12,000 runs with failed calls and power losses raised no false alarm and lost no version.

## Figures

`bench commits --size-mb 20 --seconds 2`, in turns with Valkey 9 and `appendfsync always`. The machine had a load of 70, so only the ratios mean much. Two runs each.

| Over Valkey's rate | Three syncs | Two | Target |
|---|---|---|---:|
| One client, ext4 with no journal | 0.39, 0.39 | 0.55, 0.44 | 0.7 |
| 256 clients | 1.38, 1.87 | 1.43, 1.90 | 2 |
| One client, ext4 with a journal, on a loop device | 0.63, 0.56 | 0.61, 0.66 | 0.7 |
| 256 clients | 1.40, 1.49 | 2.32, 1.74 | 2 |

## What stands in the way

Without a journal the log's sync took 0.17 ms and the folder's 0.23, and Valkey's whole reply 0.25 to 0.32. So the two syncs alone allow at most 0.6 to 0.8, before any work. All calls for names and attributes together take
under 0.05 ms. With a journal the third sync had little left to write, so removing it gains little.
