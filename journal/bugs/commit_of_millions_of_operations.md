# A commit of millions of operations held up everybody

- **Found by:** the timing of 0.4.0's features.
- **How it showed:** on a busy machine, one commit of a million scattered puts took the writer 3.4 s of processor time, and one of a million `ADD`s 13.6 s. A transaction could have 64 million operations.
- **Cause:** commits are made in turn, and only their bytes were limited.
- **Fix:** a client's commit may have 250,000 operations, as a transaction that reads already could. A put or delete counts as half of one: with the same weight, the purge of 435,000 keys in `follower_cannot_replay_a_purge` was refused. Each operation of a large commit also counts as 32 bytes under way, so a pipeline cannot put several into one batch. Slicing a commit was rejected: later commits must see all of it or none. Programs must split larger commits; the library has no such limit.
- **Test:** `test_a_commit_of_too_many_operations_is_refused`.
