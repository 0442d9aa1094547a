# A vote belongs to a process

## The problem

A member's id lay on its disk, so a clone or a rollback inherited its vote. Three patches had each closed one case: a primary that told twins apart
by their addresses, a new id for a directory with a new name and address, and [etcd's record of commits](a-member-that-was-rolled-back.md), with one more
round trip for each commit while a member was down. `rolled_back_member_while_etcd_is_down.py` still lost commits, and the journal called that unfixable,
since two histories leave the same bytes. That proves only that a member must wait in both, or risk loss in both.

`--sync-followers` had the same flaw over an open set of followers. One rule had to replace both, and work for two machines without etcd.

## Options

| Option | Verdict |
|---|---|
| Detect more clones and rollbacks | No: a snapshot of both volumes is a power loss, bit for bit. |
| No vote after a restart, until a primary has confirmed the new process | Safe, but a restart of all would never resume. |
| As that, or all members together | Resumes after a restart of all, but never again once one member is dead. |
| As that, with dead members marked away | Chosen. [The protocol](../docs/internals/group-protocol.md#a-vote-belongs-to-a-process) has the rules. |
| As that, and a survivor that never restarted may readmit the one that is away | Failed in 884 of 40,000 random walks of the rules, and in 51 if only a primary may: the silent member and a clone of the survivor are a full house. |
| As that, changing a seat in one step | Failed in 755 for confirming, and 195 for marking away. |

The price: with one member dead and not yet away, another's restart stops the group. Nine scenario tests and five fault scripts had relied on just
that, which shows how ordinary it is. `takeover --force` and `--trust-disk` are the ways out.

## What the rules left open

| Question | Choice, and what was rejected |
|---|---|
| How does a full house hear an emptied member? | It takes the seat of its name or address, as a run that holds nothing. Removing the old id and adding a new one, as before, needs a quorum that a pair does not have. The files keep a random id of their own, or an old mark could splice its entries into a new log. |
| Two of three start with a mistyped state directory | A full house of them and a stale third would lose commits, where 0.3.0 lost none. So a full house fails if most seats are empty, and a member refuses a log that ends before its store's version. Refusing by its distrusted log instead could deadlock: that may have a tail which nobody else has, and it cannot stand. |
| Can the marks go? | They stay. Without them any two old directories lose commits, `--trust-disk` would trust a copied one, and `restore` could not tell that entries are missing. |
| What may `--force` count? | Not a seat that a takeover passed over, nor a member between its first copy and its confirmation. Both can lack commits though no disk went back. So each is a flag, one in the config and one in the member's file. |
| What does `--trust-disk` count? | Any run with a log, of a confirmed seat. Counting pending or away seats forks with a takeover. Saving the run id was simpler, but would do nothing at the first start with the option, or after an upgrade. |
| `takeover` on a member that is one entry behind | Under load either standby may be. It asks the other to stand and switch over, which spares the operator a guess. That request can never make anyone go alone, since it may arrive late. |
| Both of a pair are told to take over | Both would take the next term, and their entries would pass for each other's. Without etcd the seats therefore have terms in turn. The loser finds a committed entry contradicted, and keeps its data. |
| Entries on a disk that another program has filled | A spare file, given up for them, would let a full member pass the trial that is meant to find it out. Instead a member that cannot sync for 5 s is marked away, as a silent one is. Where the data fills the disk, the reserve for deletes holds them. |

## Wrong guesses

- **A full house may acknowledge commits at once.** It is safe. But a pair whose primary died in the next five round trips would have an unconfirmed survivor, and need `--force`. Clients now wait for those confirmations.
- **A first copy has all that the group has shown.** Not from a primary without a quorum, which has applied nothing since its start. An emptied member took a new restore id in 18 of 400 seeds. The copy now names the versions that are still in the log.
- **Being in touch with a quorum is enough to replace a member's files.** Two that restarted together both passed, since for 750 ms each one's old run vouched for the other. The quorum must have answered since.
- **etcd's record keeps two takeovers apart.** Both claimed a term, and both then recorded their entry. The record is now refused to the earlier claim.
- **A confirmed heir stays confirmed.** A switchover chose the run that had died 50 ms before. It now chooses again, and `counts` is false from when the link to a member breaks.
- **A confirmed run of a pair has every commit.** Not if it was cut off while a clone, or an empty machine of its name, had its seat. One takeover without force then lost 200 commits. It now refuses
  once the primary has named a later entry, and a new address gets that seat only after a takeover. A clone of which it never heard remains a limit.
- **An order is carried out when it is given.** A frozen primary found a takeover in its socket on waking, after the operator had turned to the standby. The command now pings first.
- **Only entries of 256 KiB can delay a heartbeat.** At 32 kB/s one of 200 kB passed for silence. Heartbeats now take the second link whenever an answer is overdue. They are about 3 kB/s
  by themselves, so a pair does not work on a link of 1,200 bytes a second, as `--sync-followers` did.

## Figures

Processes on four cores of a machine with a load of about 45, three turns each, alternately. Times are from the fault to the next acknowledged commit.

| | Three, 0.3.0 | Three | A pair | A pair, 100 ms apart |
|---|---|---|---|---|
| The primary is killed, with `takeover` for a pair, s | 0.86, 0.85, 0.82 | 0.83, 0.84, 0.86 | 0.82, 0.80, 0.82 | 0.94, 0.85, 0.88 |
| All restart, s | 0.93, 0.89, 0.87 | 0.94, 0.91, 0.92 | 1.00, 0.93, 0.87 | 2.01, 1.95, 1.95 |
| The standby restarts, s | | | 0.14, 0.11, 0.11 | 0.85, 0.85, 0.82 |
| A commit's median, ms | 6.9, 5.0, 2.7 | 3.7, 3.3, 2.3 | 8.5, 2.3, 2.1 | 113, 111, 112 |
| The same with a member down, ms | 7.6, 5.3, 2.5 | 9.1, 2.6, 2.4 | | |
| The primary's processor time for a commit, 16 at once, µs | 109, 70, 71 | 99, 65, 60 | | |

The rule costs nothing that shows here. Nor does the round trip that was dropped, which on one machine is lost in the noise.

## The main job from a pair and from three

`bench fleet --members N --size-mb 200 --seed 3807 --followers 6 --returning 2`, at 15,000 commits/s, with the ships back over a ship's link after a shift. One run each, on 24
cores of a machine with a load of 70 to 97. So it shows that the job runs and is right, and the times say little. It is a tenth of the standard case.

| | A pair | Three, with etcd |
|---|---:|---:|
| Commits in the steady 20 s | 300,069 | 299,964 |
| A commit's median and p99 while the ships return, ms | 38, 119 | 54, 152 |
| The slowest ship is in step after, s | 2.2 | 2.8 |
| Snapshots after seeding | 0 | 0 |
| Answers checked, and wrong | 150,208, 0 | 172,231, 0 |
| Nodes with the same root at the end | 8 of 8 | 9 of 9 |
