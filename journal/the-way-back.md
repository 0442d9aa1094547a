# Going back to 0.5.0

## The problem

The way back from an upgrade was the backup from before it, which loses every commit since. 0.5.0 cannot be trusted to open a directory that 0.6.0 has written,
and a second stored format was ruled out.

## The design

A follower of 0.5.0 must be fed during a rolling upgrade, so every node can already write a body that 0.5.0 reads. A backup is that body with a header. Only two things in
a backup are new: a list of keys after a rotation, and encryption. So `backup --previous-release` writes the ordinary file, and refuses those two by name. The newer packed
forms go only to links, and never into a backup. If that changes, the request to the node needs a word for the old form; the tests below would fail first.

The hard part was "every commit". A backup of a running primary lacks whatever commits follow it.

| Option | Verdict |
|---|---|
| Stop the writers first | It works, and a group needs it. But a firm with many writers stops them by stopping the primary. |
| Stop the primary, and back up a follower that it has handed over to | It needs a follower that is linked and whole, and the primary may have been killed. |
| A command that makes a running primary refuse commits | A new state, with its own faults, for one use |
| **`backup` reads a stopped node's directory** | Chosen: 70 lines, and the node is opened read-only. A killed primary's last version is signed with its key. |

A member's directory is refused, since its store may lag the group's log.

The restore needs no `--force`. The state directory stays, so 0.5.0 compares the backup with the witness. Commit IDs are lost, as in any restore, so a resend gets `UNKNOWN`.

## What was tested

`tests/e2e/test_operations.py` runs the manual's procedure with the real 0.5.0. Four writers go on throughout, each with a counter that would conflict if a commit were lost.
A whole follower and a slice's follower, both of 0.6.0, go on by delta under their restore ids. A follower with no link goes back with the same version and contents, after a stop or a kill.
A pair and a group of three go back too, with their writers stopped. Their restore needs `--force` and `--peers`.
