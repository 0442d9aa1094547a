# A refused clone split a group

- **Found by** the tester of the core.
- **How it showed.** A clone ran on after its refusal. In a partition it answered the primary while the original helped to elect another, and both acknowledged version 2.
- **Cause.** The primary gave the id to any address once its holder had been silent for 750 ms, and the clone forgot the refusal at the first append.
- **Fix.** The clone syncs the refusal in `DIR/member`, takes no message after it, and takes a new id at its next start. The primary refuses it for as long as it talks, in case that word is lost.
- **Test.** `tests/faults/group/refused_clone_splits_a_group.py`, and `Member.ARefusedCloneDoesNotAnswerForItsSilentOriginal`.
