# A durable witness, and telling a copy of it

## When it is synced

The witness was synced twice a second, so it trailed after a power loss, and one more fault lost acknowledged commits
unreported.

| Option | Verdict |
|---|---|
| Sync it after the log, before the version is shown | Chosen. A group's mark, which does the same, cost 0.25 ms a commit and 7% of the rate. |
| Sync both side by side | No. After a power loss the witness could be ahead of a sound log, and would fence its primary. |
| Sync a version some way ahead, now and then | No. After every power loss the node would lack versions that it may have shown. |

Each write now goes to the next slot. Before, the unsynced slot was overwritten, so a failed write could tear one copy
and a bad block take the other. The model in `tests/replica/witness_test.cpp` no longer spares that mix of faults.

## Telling a copy

A machine that is put back from a backup brings its witness along.

| Sign | Verdict |
|---|---|
| The witness's inode and birth time | No. `cp -a` over existing files keeps both, and some file systems have neither. |
| The change time of an empty file that is never written, the seal | The first choice. No tool can set it, and every way of copying a directory moves it. |
| The witness's change time differs from its modification time | Its companion. `rsync -a` skips the seal as unchanged, but restores the witness's old modification time. |

Those two took a `chown -R` for a copy, which containers do at each start. That was known and thought rare, which was wrong. They also missed a copy in
place that skips the seal and keeps no times. A `chown` and `cp -a` over the same files leave the very same times, so no time of a file that stays can tell them apart.

**Chosen: the seal's time of birth, and a new seal again and again.** An old witness then names a seal that has gone, however it was put back.
That leaves a copy made under the last seal before a crash, half a second at most. Raising the alarm for any change time after a crash would close that, but
would stop a container that crashes and runs `chown`. Two names take turns, so that commits wait for one write of the witness and not for the new file.

The first start after an upgrade makes the seal. A witness of an older format beside a seal was therefore put back.

## The last half second

A copy made under the last seal is told only if every write leaves something that an overwrite does not take back, which means a name.

| Sign | Verdict |
|---|---|
| Rename the seal at each write | No. A file would vanish under nearly every `cp -a` or `tar` of a running machine, which then fails. |
| An extended attribute of the witness, named after the write | Chosen. It is exact after a kill. A tool that removes other attributes, as `rsync -X` does, defeats it. |
| The same, with a second sync | Added, and it closes the power loss too. In one run each on a busy ext4, a lone client waited 1.1 ms for 0.9. With a rename in its place, a write of the witness took 0.60 ms for 0.25, and 4.0 for 1.6 at the 99th percentile, on a busy ext4. Each commit waits for the file system's journal. |

## A chown is no copy

The seal is now called the canary, since versions are sealed too. Its time of birth failed in two places: an overlay's copy-up gives a new one, and without any the time of change had to do.

| A second sign of the same file | Verdict |
|---|---|
| Its inode's number | No. ext4 gives a removed file's number to the next, so `rm` and `cp -a` can bring it back. |
| Its modification time, or an attribute | No. A copy-up keeps just what `cp -a` does. |
| **Its file handle** | Chosen. It has the inode's generation, and an overlay wraps the handle of the layer in which the file was made. A file system that gives a new file the handle of a removed one is found out by trying, and gets none. |

A canary with its handle and other times may have been copied over in place. So it passes only if the attribute, or a flag written at a clean stop, shows that
the witness is the last one written. Making a new canary at every write would close the rest, a crash and a `chown` with neither births nor attributes, for four more syncs a commit. It was not built.

## What cannot be told

A snapshot of the volume from time t, and a power loss at t, leave the same bytes and the same times. A node that is cut off
must serve after the power loss, so it serves after both. Only other nodes can tell, and the primary's notes and its followers'
headers do once they meet.

Original directories that are renamed back were put in the same class, wrongly. They cannot tell, but the run on their copies knew that it was one, and can say
so where the rename does not reach: in the parents of both directories. It does so only when it goes on, since putting the originals back is the remedy for a primary that a copy has fenced.
That needs one of the parents to be writable, and to stay. For the other cases:

| Option | Verdict |
|---|---|
| Look for the originals under each other name of a folder on the path, and leave the count in them | Built, and taken out. It outlasts a reboot. But the tester of the late fixes showed that it hangs on any dead mount in a folder above, and that it can fence a neighbour that sees its own folders at the same path. Those need no mistake by the operator, and the bug needs one. |
| Keep the count in the machine's memory if no parent takes it | Chosen. It holds wherever the originals are, until a reboot or a new container. It is named by the database too: by the path alone, it fenced another container's primary. |
| Refuse to go on from a copy where no parent takes the count | No. A move into a container with a read-only parent would need `--force`. |
| Take a directory's new time of change for a rename | No. In a container, a rename aside and back leaves just what `chmod 700 DIR` does, which entry points run at each start. Every restart would fence. And a `chown -R` would hide it. |

## A count further up

The originals see the same in two runs: they are renamed aside and back, or a copy runs in between. Times of change, handles and mounts tell at most of the rename, and a `chmod` beside a new file leaves the same times.
So only the copy can make the difference, by writing where the originals will look. The search had looked for them. They can as well look for it, in places that both know without any search.

| Place | Verdict |
|---|---|
| Every folder above either directory | Chosen. They are on the node's own path, so none is a dead mount. One of them stays where it is, unless the whole volume is swapped. `/` is left out, to keep it tidy. |
| Only the highest that takes it | No. In a container that is the one that does not last. |
| `/var/tmp` | Chosen, for a user who may write none of those. It outlasts a reboot. |
| `/var/lib/tidemark-copies` | Chosen. The package's units have a private `/var/tmp`, and its user can write nothing above its two folders. |
| The originals wait for their followers before they commit | No. The roll call asks them already, and P7 forbids more. |
| The copy refuses if no place takes the count | No. It cannot tell whether a place lasts, and `restore` is already the operator's word that the originals are gone. |

The rule: whoever begins to confirm commits alone at a path, by an operator's word, raises that path's count, and a witness is compared with the count of the path at which it last ran. The first version also counted for the path that a copy had come from, which caused two bugs.

The file is named by the database and the data's path. So a neighbour at the same path is fenced only if it is a primary of the same database, which is then rightly so. Followers and members leave none: clones of a follower share both names,
and neither has commits that it alone confirmed. A witness that is new or has moved takes over the count that it finds, or it would fence itself.

It costs a few small files that nothing removes, two syncs for each as a copy goes on, and two `stat`s for each folder at a start. A trial restore of the same database at the same path, in a sandbox that shares one of these folders,
fences the true primary at its next start, until a plain `restore`.

### What is left

Three choices, [taken up later](originals-and-notes.md), were the known issue `originals-back`: a copy in a folder of another name, a library's copy without a witness, and a note that only `/var/tmp` took. The rest is the rolled-back volume. The tester of these fixes found this proof sound.

Let the copy be able to write no place that the originals later see. In the first run the primary stops at t, its volume is unmounted, and it is mounted and started at u with every follower away. P1 and P7 make it serve.
In the second a copy of that volume commits between t and u, on another machine or in a container of its own. The originals have the same bytes, times, handles and messages in both. That is
[the proof for a rollback](proofs-of-limits.md#a-rolled-back-single-primary-serves-without-its-later-commits), with the original as the snapshot.

## A primary that was put back

| Option | Verdict |
|---|---|
| Fenced until `restore` | Safe, but a `chown` would then always need an operator |
| Go on as before once every follower has called | No. Commits that no follower had would be lost unreported, and their versions used again. |
| The same, with a jump | No. It would abandon the commits of a follower that joined after the backup, which the old list lacks. |
| The same, with a new restore id and a skip to the time in microseconds | Chosen for 0.3.0. Such a follower keeps its commits and fences the primary. |

That was wrong: a clone's call ticked off the follower whose id it had. The first row holds now, with the last one's skip.

## Lost conflicts

A conflict takes no version, so a log that has lost only conflicts agrees with a witness of versions. Forgetting IDs after every
unclean stop would answer `UNKNOWN` after plain crashes. So the witness also notes where the synced log ends, in the same write.
