# A resend got NOSPACE, and its first send was then made

Since connections take turns, a resend on a new connection can overtake its first send, which may wait behind commits that read the disk.
On a full disk the resend got `NOSPACE`, which speaks for every send of its ID. Room was then freed, and the first send was made. This happened
on one primary and in a group, and in no release.

A refusal for room now looks for its ID among the commits that wait, and answers `TIMEOUT` if it is there. Keeping the sends of one ID in order would
have cost every commit a lookup. `tests/faults/full-disks/resend_overtakes_its_first_send.py` shows it.
