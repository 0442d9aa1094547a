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
