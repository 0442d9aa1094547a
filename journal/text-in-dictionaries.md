# Deleted text in the dictionaries

A dictionary is made of pieces of the pages that it was trained on, and stays in the headers for good. After 20,000 records were deleted, the headers still had 57 of
their card numbers whole.

`churn_measure` at 100 MB, for half a shift. MB that the pages take:

| The dictionary holds | `freight` | `dispatch` |
|---|---:|---:|
| Any text, as before | 20 | 26 |
| Text that 3 sampled leaves share | 21 | 27 |
| **Text that 8 different leaves share** | **21** | **27** |
| No text, so there is none | 26 | 32 |

The trained text is cut into the longest runs that eight leaves each hold whole. The runs are sorted, since their order would tell that one common word followed
another in some record. That takes 10 to 25 ms for each dictionary.

Counting samples is not enough: a busy leaf is sampled at each checkpoint, and its records would pass for common. Only leaves whose key ranges do not overlap
count. The pages of a large value have no keys, so they train nothing, and use a dictionary of the leaves if one helps. `large-values` took 32 MB either way.

## What stays

Text that many records shared, such as a large customer's name, can outlast them all. So can anything in a dictionary that 0.2.0 trained.

- Without dictionaries that is gone for new data, and every node needs a quarter to three tenths more disk. That was run, as the last row shows, and not kept.
- Retiring a dictionary was not built. No count says which records use it, and a patch keeps its base record alive, so it would take a rewrite of the
  whole file, again and again, since nothing tells when its text has ceased to be in use.

## The rewrite

An operator can tell, so `tidemark compact` does that rewrite on a stopped node.

| Option | Verdict |
|---|---|
| A backup, and `restore` from it | No. It takes a new restore id, and loses the commit IDs and a member's seat. |
| A new `data` beside the old, and renames | Not built. The file and two headers cannot change in one step, so every opening would need to finish a swap, and the directory's lock is on that file. |
| **Twice within the file: beyond its end, and back to its start** | Kept. Each copy is adopted by a header as a checkpoint is, so there is no new format and no new recovery. |
| Once, beyond the end | Not kept as the last step. The file would look twice as large, and be so after a copy that fills holes. The second pass only moves records. |

The log keeps its offset and its salt, so the witness finds what it expects, and an old copy is still known for one. A log with a torn end is refused, since
the node must see that itself.

`bench load` of `freight`, then three runs on four cores of a busy machine, with the files in the system's cache:

| Keys and values | Time | Disk before, after | Peak memory |
|---:|---|---|---|
| 18 MB | 0.55, 0.24, 0.30 s | 19 MB, 5 MB | 53, 25, 26 MB |
| 1.8 GB | 7.0, 6.9, 7.0 s | 804 MB, 412 MB | 206, 38, 35 MB |

The first of each also replays the log. `verify` takes 1.8 s on the larger.

I had expected the text only in the headers, the free segments and the log. It was also in a primary's spare header, which a move of the directory leaves behind under
its old name, and in a member's entries and the marks that carry them. Writing a member's later entries again into a new file looked simplest, and is unsafe: an entry that is written again
replaces all after it, so a crash between two would drop entries that were promised. The front of the file is erased in place instead.

One thing cannot go. The bound between two pages is the start of a key that may since have been deleted, and the root hash covers it.
