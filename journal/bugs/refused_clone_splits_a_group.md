# A refused clone split a group

- **Found by** a check of the core.
- **How it showed.** A clone ran on after its refusal. In a partition it answered the primary while the original helped to elect another, and both acknowledged version 2.
- **Cause.** The primary gave the id to any address once its holder had been silent for 750 ms, and the clone forgot the refusal at the first append.
- **Fix.** At first the clone saved its refusal. Now its run counts toward no majority. [A vote belongs to a process](../a-vote-belongs-to-a-process.md).
- **Test.** `tests/faults/group/refused_clone_splits_a_group.py`, and `Member.ARefusedCloneDoesNotAnswerForItsSilentOriginal`.
