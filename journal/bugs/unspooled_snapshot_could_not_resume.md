# A snapshot that was not spooled could not resume after a kill

**Seen:** `killed_follower_repeats_more_than_promised` failed in 6 runs of 30. The follower received only 1% more than the snapshot, but the primary had to begin another body for the rest.

**Cause:** a lone reader's [stored leaves](../stored-leaves.md#writing-them-once) were dropped as soon as it had applied them. A follower can apply a chunk from memory before its inbox has it, and after a kill it asks for that chunk.

**Fix:** the source keeps two windows of applied chunks, while its budget allows. The script then passed 18 runs of 18.
