# A primary's bad disk

## The problem

A primary whose disk hung went on sending heartbeats, so no standby stood. It stepped down after 10 s without an applied entry, and the standbys then waited
750 ms more. A hang inside a dry run was never noticed, since no committed entry waited. Every other fault costs under a second.

A shorter limit alone would depose a primary for a commit of 64 MB, a wait for a checkpoint, or a stall of storage that all members share. Its successor
would meet the same.

## Options

| Option | Verdict |
|---|---|
| Step down when a write has taken 750 ms | Shared storage would cause takeovers that cure nothing. Not built. |
| Send no heartbeats while a write is late | The standbys' 750 ms would come on top of the limit. Not built. |
| Only go on through the standbys' syncs | It hides a late sync. But a disk that really hangs stops the store's writes too. |
| **Go on through the standbys' syncs, and give way if commits stand still while the standbys have made a write that the primary has not** | Chosen (f131b92, 3e17f3c) |

- Applying ahead of its own sync is safe only on a primary. Its disk can lack the last entries, but can hold no others in their place, since it synced its whole log with
  its vote. The model now has the primary's sync as a step of its own.
- If the store's write hangs first, no entry follows by which to compare. So the primary then sends empty ones.
- It tells a standby to poll at once, with the release of its lease. A switchover would need etcd to answer the sick machine, whose own etcd server may share the disk.
- The watch counts ticks and not time, or a process that was frozen would blame its disk on waking.

With the primary's file system frozen by `fsfreeze` at 15,000 commits a second, commits now pause as long as for a power loss. [0.3.0's page](figures-of-0.3.0.md#a-group) has the figure.

## Wrong guesses

A review of f131b92 found both, each with a test.

- That giving way is never worse than staying. With etcd down nobody can take over, so a stall of 1.5 s lasted until etcd was back.
- That the switchover after 5 s bounds the entries which wait for the primary's sync. It needs etcd and a standby in step. They are now limited to 64 MiB.

## Since then

A commit waits for the primary's own sync again, and a primary steps down only once a standby has reached etcd:
[who can write](who-can-write.md).
