# Three more ways for the originals to come back

[The count further up](a-durable-witness.md#a-count-further-up) left three cases. None of the fixes searches: each side looks only along a path that the node has had, and in the machine's two folders.

## A library's copy with a new witness

A count cannot do, since two state directories may take turns on one database. But then the directory has the other's commits, and an original that was aside has not. So the note is a version.
It was thought to need a write for each commit. The first of each run is enough, since the original was put aside before that run.

| Option | Verdict |
|---|---|
| Every run leaves it | No. Every program would leave files in the folders above its database. |
| Only the run of the new witness | No. That run may only read, and the two folders may be swapped twice. |
| **From a path's second witness on, each run that commits** | Chosen |
| A new witness heeds the note too | No. Programs copy a template to one path again and again. It skips past the note instead, so that the note never falls. |

It costs such a path two syncs for each folder above it at a run's first commit, and every opening two `stat`s for each. Two sandboxes that run copies of one database at one path, and share one of those folders, refuse each other.

## A copy in a folder of another name

A count for the former path [had fenced a true primary](bugs/trial_at_another_path_fences_the_true_primary.md), which a sandbox hid from the trial. And the original's times of change alone take a `chmod` for a rename.

| Option | Verdict |
|---|---|
| The original refuses if its folder may have been renamed | No. A planned move and an entry point's `chown` would each need an operator. |
| **Both signs together** | Chosen. The copy notes when it found the former path vacant. The original heeds that if it has not run since, and either was moved, or has a folder on its path that changed afterwards along with its parent. |
| The copy notes the identity of each folder on the former path, and the original compares them | It needs no clock. But it must tell a sandbox's mount from a new folder, which `Disk` cannot, and the slot must say which note it has seen. Not built. |

What is left of this case is a clock that is set back in between. `originals_come_back_under_a_clock_that_was_set_back` shows it.

The price is a needless fence, which a plain `restore` ends. It takes a trial in a sandbox that hides the primary, a primary that commits nothing after it, and then a move, or changes to both a hidden folder and its parent.
A `restore` or `promote` at a new path now looks at the former one even without a witness, so it waits if that is a dead mount. Removing the directory's file `path` avoids that.

## A cleaned /var/tmp

Cleaners go by age, so a note now bears the year 2100. The sticky bit was built first and passed with `systemd-tmpfiles`, but `find` does not heed it. The user's home was rejected as a further place: every start would look there, and it can be a dead mount.
That is a choice, so a `/var/tmp` that is emptied outright stays in `originals-back`, with `originals_come_back_after_var_tmp_was_emptied`.

## What the tester still found

Four more orders lose commits, and stay in `originals-back`. A fix was [built and left out](#an-attempt-at-the-four-orders).

| Order | Why it is missed | To try |
|---|---|---|
| The copy is restored, and only then is the original renamed aside | Only `restore` looks at the former path | Look again at the first start |
| The replacement comes from `tidemark backup`, in another folder | It has no former path | The path in the backup |
| A library's copy is from before the original's `restore` | The original has jumped past the note | A jump leaves the note too, for the copy to skip past |
| A library's copy is from before the original's move | It has never been at this path, so it leaves no note | Every new witness leaves one |

## An attempt at the four orders

All three ideas were built. The copy kept its former path and looked again at its first start, each lone primary listed its path in `/var/tmp`, and a library's move or jump left a second note.
The four orders were then caught, and about 240 other scripts still passed. But its tester found that it harmed ordinary work:

- `restore --from`, and a copy's first start, hung without a word if the old volume was dead, in two runs of two. That is just when a restore is needed.
- A backup that was restored to `db.new` and renamed to `db` was fenced, in three of three.
- Two primaries from one backup fenced the first, and 50 runs of a library from one template left 150 notes that nothing removes.

So it was left out. A copy that had started before the rename was missed even then: to catch it takes a look at another path before every acknowledgement.

## What no design tells apart

A second reader found the first sound, and the second only if the copy never starts or commits while the original is away. Both assume that a restart, or a move within a file system, serves with no operator and with every follower away.

**Every note was erased.** In the first run the primary stops, at time t a `chmod` touches its folder and a file is made and removed beside that, `/var/tmp` is emptied, and it starts. That is a container's restart, so it must serve.
In the second the folder is renamed aside, a copy commits, the copy and all that it wrote are erased, and the folder is renamed back at t. Bytes, handles and times are the same in both.
The copy could refuse unless some place is sure to last, but no program can know that of a place.

**The copy went on at another path, and nothing shows that the original was away.** Either the original was in its place whenever the copy looked, up to its last commit, or its volume was only unmounted. The first is, step for step, the trial that the manual
advises, followed by a planned move or a restart. The second leaves both nodes with what a trial in a sandbox does. A trial must not fence the true primary, so the original serves.
