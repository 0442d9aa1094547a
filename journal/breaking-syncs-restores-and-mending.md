# Breaking two syncs, restores, mending and encrypted pieces

Someone who wrote none of these changes tried each against the guarantees. The judgements are model-labelled.

## Found and fixed

| Finding | Cause | Fix | Test |
|---|---|---|---|
| **[Two syncs](two-syncs.md) narrowed P6 on FUSE.** After a power loss, old data was served with no fence in 4 of 4 tries. 0.5.0 fenced. | bindfs reports a folder's sync as done without passing it on. That had become the only sync of the witness. | Two syncs only on ext4, XFS and tmpfs. Any other takes three, as before. | `old_data_after_a_power_loss_on_fuse.py` |
| **They also narrowed it on Btrfs,** for a state directory that was copied by hard links: 4 of 4, where 0.5.0 fenced. | Such a copy keeps the very files, in a new folder. So only the witness's own attribute tells, and a folder's sync on Btrfs does not save that. | The same. The first fix still listed Btrfs. | `linked_copy_after_a_power_loss_on_btrfs.py` |
| **A removed slice came back after a rotation and a restart,** and its ship was fed. | The removal names the slice by a hash that the signing key keyed. | The root makes that secret, and each list of keys hands it on, masked by its current key. | `removed_slice_returns_after_a_rotation.py` |
| `key rotate` refused a restored primary whose follower was in step. | The follower's report had not come yet. | The command waits up to 5 s. | `test_theft.py`, unchanged |
| No golden file had a piece under AES-GCM. | All were under 256 KiB. | One was added. | `test_encrypted.py` |

For the slices, a hash with no secret would have let ships guess the names, and a secret kept on the primary's disk would not last through a promotion.
A new root changes the secret. Its list carries only the slices that the primary has, so no lost one can return.

## Tried, and nothing found

| Change | What was tried |
|---|---|
| Two syncs | The state directory on ext4 with and without a journal, with small inodes, on XFS, Btrfs and bindfs. The device was copied just after a commit. Then nothing was put back, or the data, or both directories by `cp -a` or by `rsync --inplace --delete` with and without attributes. With the first fix above, all 60 runs kept the commit or fenced. |
| [The snapshot after a restore](after-a-restore.md), simulated | 150 seeds of three restores in a row, with a relay, a slice, large values and range deletes, under cuts, kills and power losses. All ended exact, and no restore id was shown with two histories. Eight seeds stay in `restored_primary_test.cpp`. |
| The same, with processes | A primary of either release, relays and followers of both, a slice, three restores and twelve kills. All ended exact under a new restore id. |
| A standby's mend | A damaged standby below a primary of 0.5.0, and the reverse. In a group of three: five kills of the standby or the primary in mid-mend, and commits to damaged leaves. Every key was right, also after another kill. |
| AES-GCM | Each piece has a fresh key, so the nonce of zeros is never reused. Its key and tag are inside the secret stream, which fixes order and end. The golden file opens with OpenSSL's AES instructions masked. That cipher was [then taken out](encrypted-files.md#a-faster-cipher). |

The encrypted file uses each library's construction as documented, but the way they are joined is this project's own: a key for each piece, sent inside the stream.

Without a journal, ext4 does not promise to save the witness's attribute along with the folder. The copy by hard links was fenced there in all 8 tries, and why is not known.
If that needs closing, a folder that was born after its tally's file is a copy. That was not built, since a clock that is set back could give the same sign.

## Changed tests

| Test | As strict as before? |
|---|---|
| Tampering with an encrypted file | Stricter. It keeps the cut, the swap and the repeated end, and changes and cuts each record. |
| The forgery | Yes. The case in every leaf has the same checks, and the case in one leaf is new. |
| Empty versions after a rotation | Stricter about commits that take two versions. But the allowance is the product's own count, so needless empty versions would pass. `PauseCommitsForUnderASecond` now requires exactly one for each rotation. |
| Ships with a lost slice | Stricter. Fewer are wiped. |
| Golden `test_rotated` with `--force` | Yes. No follower has called by then, and `test_restore_and_rotation.py` checks the refusal. |
| `pace_is_forgotten_at_each_link` | Stricter. It has the same bound, and must now pass and stay `in_step`. |
