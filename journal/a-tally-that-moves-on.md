# A tally that moves on

**The change to the witness is not in the product.** It is the commit "Move the witness on by its attribute alone", and the next but one reverts it: its signed
header could trail by half a second after a crash, which weakens what a follower can prove, and nobody else had tried it. The other changes here stay.

A batch waited for three syncs in a row: the log, the witness's slot and its attribute. At 20 commits a second the state directory's disk took 48 GB a day.

## Options

A small program made each sequence of calls 400 times, in turns, on a busy machine. The product itself has not been timed since.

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

**It costs** the signed header's exactness: that does not fit in the inode, so after a crash it may be half a second old. The version shown is exact. A copy in place
now reads as old data, not as a copied witness. A member's marks go back with such a copy, so its witness also notes where its entries end.

## Wear

| A follower at 20 commits/s, whose data takes 9.0 GB a day | GB a day |
|---|---:|
| Before | 48 |
| The attribute alone, and the next canary made as the old one goes | 27.6 |
| That renewal shares the journal's commit with the next version | 26.1 |

Three blocks of journal for each version are 21 of that.

## Left

- Time the product with `bench commits --valkey N`. The log's zeros, now written once, its larger growth, and the ordered ranges of blocked `CHANGES` clients are tested but not measured.
- No test puts a member's two directories back in place just after a commit.
- A member still syncs its marks, and its witness on the applying thread. The marks stayed because only they notice a directory that lacks entries which were confirmed but not yet shown.
- A waiting client's processor time was not profiled.
- Replay is unchanged. After 1.5 million random keys of 200 bytes it took 3.0 s on 1.3 of four cores: 16% copying pages and 10% fresh memory, nearly all on one thread. `edit_in_parallel` is the next thing to try there.
