# Rollbacks and reboots

**Problem.** A follower whose volume is rolled back with its witness has the same bytes as after a power loss. It went by the primary's note, which trails, and which no file
or cut-off relay moves. In a tester's records, 24 of 66 steps back were never reported. With no link, none was until the link came.

The only upper bound on what a follower showed is the primary's current version. Any rule without another source of truth must therefore give a new restore id to every follower that starts
and serves below that.

| Option | Verdict |
|---|---|
| Report before showing | No. A ship with no link must show what a file brings. |
| Always catch up before serving | No. A long delta would stop reads for hours. |
| Serve, and take a new id on finding itself behind the voucher | It leaves the time without a link. And a busy primary is always ahead, so it costs about as many ids as the next. |
| A new id at every start, unless caught up first | Sound, but every restart of a process at sea would cost its clients their copies. |
| The same, unless the machine's memory knows the witness to be the latest | **Chosen.** No snapshot of a volume brings `/dev/shm` back. |
| A boot id or a mount id in the witness | No. ZFS rolls back with neither changing. |
| A counter in a TPM | It would spare reboots too, but few ships and no containers have one, and it takes few writes. |

The note names both the old and the new record while the witness is written, so a kill in between costs nothing. It is not written until the run has its proof or its new id.

A new id used to be a record in the log, which dropped a half-received transfer and needed room. After every reboot that would have been a bug of its own. Now only the witness makes it durable.

## What it costs

- A follower that reboots, or starts in a new container, takes a new id unless it is in step within 1 s. Its clients of `CHANGES` then start from 0. It takes no snapshot.
- After a reboot it can wait out that second, where it served at its voucher.
- Each write of a follower's witness makes four more system calls on a tmpfs. I have not timed them.

## What is left

- A machine that is resumed with its memory. No follower that serves without a link can do better: its state is that of one that was paused, and it hears nothing, so it acts the same.
- A volume that ran on another machine, and returns to the first just as it left, with no reboot between. The primary's note still catches what was reported. This one is a choice, the price of keeping ids across restarts.
