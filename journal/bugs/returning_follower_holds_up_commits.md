# A returning follower held up commits

- Found by: the `field` benchmark, and shown on a slow FUSE disk by a check of known bugs.
- Showed: commits' p99 rose from 0.02 s to 3.4 s.
- Cause: the pages that the encoder's target kept in memory came out of the commits' room, so checkpoints came more often than the disk could take them.
- Fix: up to 128 MiB of such pages do not. See [the convoy](../the-convoy.md).
- Test: `tests/faults/fleet/returning_follower_holds_up_commits.py`.
