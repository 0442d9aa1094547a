# Resuming followers swelled the primary's memory

- Found by: a check of followers and relays.
- Showed: 530 MB for 60 slow followers, with a cache of 64.
- Cause: each had an encoder with its read-ahead, and chunks in memory outside every limit.
- Fix: one limit of 64 MiB for all chunks, spool room kept for those that links wait for, and encoders that free their buffers between chunks: 111 MB.
- Test: `tests/faults/fleet/resuming_followers_swell_the_primarys_memory.py`.
