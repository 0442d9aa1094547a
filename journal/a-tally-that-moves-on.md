# A tally that moves on

A batch waited for three syncs in a row: the log, the witness's slot and its attribute. At 20 commits a second the state directory's disk took 48 GB a day.

## Options

A small program made each sequence of calls 400 times, in turns, on a busy machine. [Twice Valkey](twice-valkey.md) times the product.

| Median, ms | ext4 with no journal | With one, on a loop device | Verdict |
|---|---:|---:|---|
| The log alone | 0.13 | 0.95 | The floor |
| An append, as Valkey's | 0.21 | 4.8 | The peer |
| Log, slot, attribute | 0.46 | 12.4 | As it was |
| **Log, then the attribute alone** | 0.27 | 7.2 | Chosen. The name says how far the node is past the slot. |
| Log and attribute side by side | 0.21 | 7.4 | A power loss can leave the name one batch ahead, just as an old copy does. |
| Log and slot side by side, the attribute unsynced | 0.31 | 2.7 | Misses a copy over the same files after a power loss |

So two waits remain. After a power loss, a tool that rewrites only the changed blocks leaves the traces of a `chown`. Only something durable outside
the files' content tells them apart. Room allocated past the file's end, or a hole in it, should catch most tools but not that one, and was not built.

A copy in place that is at most one slot old now reads as old data, not as a copied witness. A member's marks go back with such a copy, so its witness also
notes where its entries end.

## The header

The first form (4c82f227) was reverted. The signed header does not fit in an inode, so it went out with the canary's renewal, and after a crash a follower's proof of
what it had shown could be half a second old.

| Option | Verdict |
|---|---|
| The attribute alone on a primary, and both syncs on a follower | The follower is the one that wears its disk. And a primary cannot always sign again: it may come back as a follower, without its key. |
| The header in the attribute's value | 105 of its bytes change, and an inode of ext4 has 72 for a name and a value. A fourth block of journal for each version is 28 GB a day by itself. |
| The attribute on a file of the data directory | It only moves the wear. And a data directory that is copied to another disk would lose it. |
| **A new header goes to the next slot, and one `fsync` takes that and the attribute** | Chosen (dda73c25), for every role. |

I had thought, like my predecessor, that slot and attribute need an order, since a name that is ahead of the slot is the sign of a copy. They do not if the name counts
from the slot *before*, which is durable: "slot 7, and 40 versions more". If only the name lands, the version is exact, and the header is that of the last version that
was shown. If only slot 8 lands, it says it all. A name is still never ahead of the log. A primary has a new header once a seal, so nearly all of its syncs write no slot.

## One wait is not to be had

For a lone client the aim was a single wait. If the log and the witness are synced side by side, a power loss can keep the witness alone. A data directory that is put back by one batch leaves the very same bytes.
Only an order, or a witness that carries the batch, tells the two apart.

| Way | Why not |
|---|---|
| The witness's content carries the batch, as a member's mark does | A copy in place takes the content back, so the same doubt returns between it and the attribute. |
| The modification time decides that doubt | `touch` after a power loss would then fence a primary, or `cp` and `touch` go unnoticed. |
| The attribute's value carries the batch | Sound, for up to 4 KiB. But it is then two writes and a flush beside the log's own, on a second thread, and it puts users' values on the system's disk. The table above bounds the gain at 0.06 ms. Not built. |
| Wait for the log's write, and let the flush of the file system's journal make it durable | It holds only for one device, an overwrite, and ext4 or XFS with a journal. |

## Wear

| A follower at 20 commits/s, whose data takes 9.0 GB a day | GB a day |
|---|---:|
| Before | 48 |
| The attribute alone, and the next canary made as the old one goes | 27.6 |
| That renewal shares the journal's commit with the next version | 26.1 |
| A slot for each header again, as two blocks (computed) | 39 |
| **As two sectors, past the system's cache** | 26 |

Three blocks of journal for each version are 21 of that, and the limit of the test is 27. A sector is what the device is sent. Flash with larger pages may program more for it.

## Left

- A member still syncs its marks. They stayed because only they notice a directory that lacks entries which were confirmed but not yet shown.
- btrfs, which took 331 GB a day, was not measured again.
- A lone primary whose two directories are written back in place, from within its last seal before a crash, now mends itself from its followers, where it waited for a restore. It goes on only once it has every commit
  that it had acknowledged.
