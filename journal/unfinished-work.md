# Work toward 0.6.0 that has not landed

These commits are in the history, but their changes are not in the tree: a merge kept them without their content. So `git merge` and `git rebase` pass over them.
Take one up with `git cherry-pick RANGE`. Each range brings its own journal entry, which says what works and what is left. **Nobody but its author has tried to break any of them, and none has had a whole `make test`.**

| Work | Range | Entry | What bars it |
|---|---|---|---|
| Two syncs for a reply | `68eb3053..0533dff6`, and `two-syncs.md` from b07b7ab9 | `two-syncs.md` | One corner may narrow promise P6. The gain was within the noise, and the simulator has not run it. |
| Rarer checkpoints on a follower | 098f6bc8 | `cheap-checkpoints.md` | A start at 200 GB [already misses its target](one-pass.md#what-stands-in-the-way), and this would lengthen it. |

## Found in what has landed, and not fixed

| Finding | Evidence |
|---|---|
| At 50 GB the primary took 240 MiB beyond its cache while it encoded a shift's delta, and the field case's cap killed it. The [one budget](one-planner.md) has since let a large primary keep about twice as many chunks. | One run of `real-size`, not traced |
| Since [admission](admission.md), wide commits peak at 270 MiB where 0.5.0 took 182, and load 30 to 47% more slowly. | [Single runs](second-reading-of-checkpoints-and-admission.md) |
| Since admission, a closed connection's waiting write can land after a later one from a new connection. No promise breaks, but 0.5.0 kept that order in the same test. | The same entry |
| With the [cheaper checkpoints](cheap-checkpoints.md), `churn` reads its disk almost twice as often during a catch-up. | That entry |
| A survey that is stopped counts as an unreadable tree, so old steps seem cheaper and large values go without patches. | By reading |
| The simulator never draws a small relay's budget. | By reading |
| A starved follower took no blind step for 35 s. Its script now runs on idle cores, which hides that. | [Once in four runs](checks-in-15-minutes.md#failures) |
| On a disk of 120 MB a paced follower stayed in `no_space` with 66 MB used. 0.5.0 does the same. | One seed of two, not traced |
| A primary that is restored after losing its state directory too forgets earlier promotions, until a second `restore --force`. | The manual says so |
| `archive ADDR s3:bucket` and `backup ADDR host:file`, with no slash, still write locally. | Tried |
| `diff` rebuilds an encrypted archive as a plain, nameless file in `--temp-dir`. The archiver of 0.5.0 adds plain files to an encrypted archive. | [Tried](second-reading-of-files-and-restores.md) |
| `power_loss` in `tests/faults/faults.py` cuts the disk before its SIGSTOP has taken hold, as the benchmark did. | By reading |

A second reading, model-labelled, found the tests that 72a0d633 and 68eb3053 changed as strict as before.
