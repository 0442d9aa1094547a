# A jump below lost versions

**Problem.** `simulate cluster` fails on seeds 470013065 and 470021787, where a promotion jumps below versions that the lost primary had acknowledged. In both, that primary had been
restored, which moved its versions far ahead, and no survivor had heard of it. In the first, the successor's clock was 18 s slow. In the second, an earlier wrong clock had put versions
ahead of the time, so each restore and the promotion went [two strides](forbid-and-never-permit.md#the-clock) past what it knew.

It was first listed as a limit. But it breaks promises that 0.3.0 made, so it is a known issue, and the promises stand.

## What it costs

`promotion/slow_clock_gives_out_a_lost_version_again` shows it on the real programs. It stops the clock just short of the lost version, to save time. A jump that is 2 s short
gets there after 133 s of 15,000 commits a second.

| | 0.3.0 | Now |
|---|---|---|
| A second commit gets the lost one's version | Yes | Yes |
| `WAITVERSION` for the lost commit | Succeeds, which is wrong | The same |
| A ship that has the lost commit, and turns to the successor | Keeps what it has, or takes a new restore id | The same |

So 0.3.0 had it too, and its manual only said that the clock must be right. A client can be told that a lost commit survived. No follower mixes the two histories, since nodes compare epochs, where a client has only
the number. The history checker's `earlier_jump` checks that.

Two things differ from 0.3.0. A primary now skips at its first commit, so a clock that is put right after `promote` and before that commit avoids the first case. My first script passed for that reason.
But 0.3.0 refused every jump while versions were ahead of the time, so the second seed's case is new, and there the successor's own clock may be right.

## Why no rule prevents it

A successor has its disk, what the survivors say, its clock and random numbers. Take any number that it may come to give out. There is another run in which the lost primary was restored under a clock that read that number,
acknowledged a commit, and was heard by nobody who survived. The successor sees the same in both. So it must never go on, or risk the number, unless numbers were set aside for it beforehand.

| Option | Verdict |
|---|---|
| Jump a margin past the clock | No. The lost primary's restore would have added it too. |
| Distrust a clock that is behind the last known commit's time | No. In the first seed it was 1.7 s past that time, and in the second it was distrusted already. By their traces it would have saved some of the [later seeds](checks-of-0.4.0.md). But one fast primary would put its successor ahead of the time, which opens the second case. |
| Take the latest clock among the survivors | No. There may be none but the successor, and one fast ship would do the same harm. |
| A promotion strides further than a restore | No. It covers some fixed number of restores, and no promotion that went unheard. |
| Refuse while versions are ahead of the time, as 0.3.0 did | No. It leaves the first case, and a clock that was a year fast bars every promotion for a year. |
| A restored primary commits only once a follower has heard of it | No. That follower may be lost too, or at sea. And absent followers would stop commits, against P7. |
| Count promotions in a version's top bits | No. The time takes 51 of the 53 bits, and two promotions from one version get the same count. |
| Jump to a random place | It only lowers the odds. And followers go toward the higher jump, so of two promotions with right clocks the earlier would win half of the time. |
| `WAITVERSION` names the epoch too | It would end the wrong answer, though not the shared number. But a commit's reply is one integer, so every client would have to change. |

A takeover in a pair or a group is safe, since it does not jump, and a survivor has every acknowledged version.

## What 0.5.0 did about it

| Attempt | Result |
|---|---|
| An optional epoch for `WAITVERSION`, from `LASTCOMMIT` | Built. No reply changes. With it the successor says `ABANDONED`, both while it is below the lost version and after it has used that number: `history/epoch_names_a_commit_whose_number_came_again`. |
| `restore --force` leaves its jump with the fleet, and a relay shows a jump that it has heard of to the next promotion | Built. The successor then passes it, if any survivor was in reach. |
| No jump abandons the commits of [one that it never heard of](rival-jumps.md) | Built. A ship with such a lost commit keeps it, whichever jump is higher. |
| Refuse a clock that is behind what the command can see | Not built. The script's clock is behind nothing that the heir can see, and `one_fast_clock_bars_every_later_promotion` demands the opposite. |

The shared number, and so `WAITVERSION` with no epoch, [cannot be mended](proofs-of-limits.md#a-number-can-be-given-out-twice).

## A random jump, built

Each promotion and `restore --force` went a random distance of up to 2^40 past the time. Since no jump abandons a rival's commits any more, the old objection about which jump wins was gone.

| | By the clock | With the random distance |
|---|---|---|
| `slow_clock_gives_out_a_lost_version_again` | Fails | Passes, 3 of 3 |
| Right clocks: 13 followers of one primary are promoted in turn, each unheard, and each takes a commit. Versions below the one acknowledged before | 0 of 12 | 6 of 12 |
| In that run, `WAITVERSION` of the one before times out, where it should say `ABANDONED` | 0 of 12 | 6 of 12 |
| `cluster` seeds 5000 to 5599 with a jump that is not ahead of all versions | 1 | 4 |

So it mends the wrong clock by breaking the promise of order with right ones, and I took it out.

No spread avoids that. With right clocks, a node that knows nothing must start above all that any other gave out a moment ago, and below where the next will start a moment later. So the starts at one reading of the clock lie in a window
no wider than the least time between two jumps: some millions of numbers. A slow clock picks an earlier window, and 15,000 commits a second cross one in minutes. A spread of a second would pass the script, whose clock is 1 ms short, and mend nothing.

| Also weighed | Verdict |
|---|---|
| Each follower gets a residue class of its own | It keeps order, and parts two promoted followers. But each commit would take the next number of its class, where the log and the entries count commits by versions, and 16,384 classes would use up 2^53 in a year under full load. A primary that is restored from a backup has no class. |
| Skip at random while running | The odds fall only to the share of numbers in use, 1.5% under full load, and each skip lengthens the lineage. |

The seeds 510008811, 510012218, 10152, 9601154 and 777003459 pass, as do five of the six earlier ones. But each change draws other random numbers, so that shows nothing. 481002965 and 5568 failed on the same build.

## Numbers set aside, on paper

Both were [built and run later](numbers-set-aside.md).

| Option | Verdict |
|---|---|
| Any disjoint sets, one for each follower | With right clocks a later jump must start above all that an unheard one has given out. So all sets must move on together, each with room for the full rate. At 15,000 commits a second, 1,200 sets use up 2^53 in 16 years, and 16,384 in 14 months. Two restores of one backup would still share a set. |
| A range for each successor: the clock, plus as many times 2^45 as take it well past all that it knows | It would bear a clock that is months slow. But a replaced primary's skip grows with the time, and so only reaches its successor later. And with right clocks a jump would land below the second of two that it had not heard of. |

The simulator now ends a run at this bug and counts it, as with `cluster` seed 701244. Seeds 481002965, 5568 and `slices` 1094 no longer meet it, only because they draw other numbers.

## Another seed

`simulate slices --seed 1094` failed near 171a6beb for the same reason. The primary was restored, and skipped to its clock. The successor had heard none of that, its clock was 395 days slow, and it was promoted without asking any peer.
