# Letting a pin last as long as was granted

The budget for old versions used to end its oldest holder when it was overrun. Two pins on an idle disk were enough.

| Option | Verdict |
|---|---|
| Set a copy of the data aside for each holder | Not built. It allows one pin at a time, and no backup on a disk that is over half full. |
| Hold commits back | Not built. A reader would stop the primary. |
| **Refuse newcomers, and end nobody who was promised** | Chosen. |

I had taken the cost of n pins for n copies. But a holder keeps only pages that existed when it began. So all of them together keep
at most what was held when the last was admitted, and one copy of the data. Refusing at three quarters of the budget bounds them at 1.75 copies, and one
backup that may always run adds a copy at most. In memory the copy is the pages that were unsaved then.

Transfers are still ended. If they were judged by the same total, a costly pin would starve them for a week. So behind a pin or a backup they are ended only above twice
the budget, and those of one version never.

## What has no fix

The disk that old versions may take can be smaller than the data: by `--pin-mb`, or because it is short. Take two runs that are the same until a
pin is asked for. In one the writers then touch a few keys, and in the other they overwrite everything. The node cannot tell them apart when it answers.
If it refuses, nobody can export or back up a database on a disk that is over half full. If it grants, the second run needs a whole copy, and the node must stop commits,
take the disk, or end the pin. It ends the pin. A `--pin-mb` above the data's size does have room, so there a copy is set aside before a newcomer is admitted.

## A mended page

A pinned version's damaged page was read from the newest version, until a commit changed it there. Now each pin also keeps the version that
a repair makes, and reads the page from that. It counts in the budget as one more pin would.

It is the version that the graft made, since the current one can have later commits by the time that it is synced.

| For a pin that cannot afford another version | Verdict |
|---|---|
| Keep nothing | The first design. A second mended page was lost to the pin at its next change. |
| Keep it anyway | Not built. Each version keeps the pages that were unsaved then, and a bad disk brings thousands of repairs. |
| Copy the mended page alone | Not built. An interior page or a leaf with large values points to places that only its own version keeps. |
| Copy it and all below it into memory, up to 64 MiB for the node | The second design. Of 75 mended values of 1 MiB, a pin lost 12. |
| Copy them to a file of their own | Not built. Every read of a page would have to ask which file its pointer names. |
| **Copy them to segments of the data file that no header counts** | Chosen, and all 75 are read. They are ordinary records, so reading, checking and caching need nothing new, and a crash leaks none. They count against the pins' share of the disk, and pointers past that are marked as lost. |

If a commit replaces the page before any repair, no node has it any more, and that part of the pinned version answers `CORRUPT`.
