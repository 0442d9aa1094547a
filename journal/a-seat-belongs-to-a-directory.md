# A seat belongs to a directory

Testers of 0.4.0 lost acknowledged commits in a dozen ways, some by only following the manual. The rules were at fault, so they changed:

1. Only a pair goes alone. That means two seats, not two present.
2. No group has one seat.
3. A seat belongs to one directory, and changes it only while away, or under a primary that is alone.
4. Every term skips versions, and so does every turn to another run.
5. Entries are chained by hash.

So whatever ends a config is on more of its directories than may fail. Its full house meets one of them, and is refused.

## Why the checks had missed it

The model and the simulator counted being passed over as the one fault that three can bear, so nothing else ever happened to such a group.
Neither had images from a founding or a resizing, and the model had no directories. Each old rule is now a planted bug of `quorum.pml`:
`TWO_PRESENT_ARE_A_PAIR`, `GROUP_OF_ONE`, `STRANGER_VOTES` and `PRESENT_SEAT_IS_REPLACED`. Each breaks a promise, within bounds in which the
new rules break none. The simulator finds two of them planted in the real code: two present seats as a pair, and a lent seat.
The model has no versions or hashes, so rules 4 and 5 rest on the simulator and the scripts.

## Other rules that were tried in a prototype model

| Rule | Result |
|---|---|
| Consult `--members`, and have most seats hold each opening entry | Still loses after a takeover among three |
| Delete away seats and empty voters, without rule 3 | Still loses when a replaced machine boots |

## Choices made while building

| Question | Choice | Why |
|---|---|---|
| `--etcd` without `--members` | Found with the first callers, which [the model now checks](bugs/founder_without_a_list_races_a_live_member.md). | Such command lines must keep working, and two seats satisfy rule 2. An image from before the founding then needs only one empty partner to found again. |
| Which member of a pair may be dissolved | One that has gone on alone | Any other may have been passed over without knowing it. |
| The id of a member with no log | Saved in `member-id` | A restart during the first copy would otherwise make it a stranger. |
| The hash | CRC-64 of the content, made by the primary alone | Members trust each other. A random number would repeat in a resumed machine. |
| Three without etcd, with the primary emptied | The confirmed majority elects once the stranger calls. | That needed no operator before, and a majority is always safe. |
| `--trust-disk` | Accepted, with a warning and no effect | A refusal would stop a rolling upgrade with a member down. |
| Addresses that the config has known | Their checksums go in its list of removed ids. | A list that still names a removed member must not hold up a restart, and 0.4.0 passes that field on. |

Two guesses were wrong. Closing every client of a pair's primary as it stands back cut pipelines of commits short, so now only readers
and those that were told `master` go. And dropping `--trust-disk` at the upgrade left the upgraded member counting nobody, so it must go before.

## What it costs

| Case | 0.4.0 | Now |
|---|---|---|
| C is away, B is lost, and C returns | `takeover` | `takeover --force` |
| C is gone for good, and B is lost | `takeover` | `restore --force` |
| One of a pair is emptied, or its files are damaged | Nothing | `takeover` |
| One of three is, and the others have restarted or one is away | Nothing | `takeover --force` |
| One of three is, and the others run | It counts once it has its copy. | It also waits 5 s for its seat to be away. |
| Founding with etcd | Commits at once | Commits wait for the first copy. |
| A change of primary, or a standby's restart | Mostly no skip | One more round trip before the next commit, and two epochs in the lineage |
| A pair's standby is silent | Reads go on. | They wait up to 3.75 s, and then `GET` is refused. |
| A listed address never was a member's | Nothing | A restart of all waits for it, or for a corrected list. |

Each entry and each message between members is 10 to 15 bytes longer. No speed was measured.

## What no rule closes

The [five limits](../docs/group.md#limits) remain. `Limits.*` in the simulator tests each: both sides stop at first contact, each keeps
its commits, and no version is given out twice. The tests of resumed memory [found a bug](bugs/resumed_primary_goes_on_beside_its_rival.md). Two copies of one memory share an epoch, so if both commit they can use the same versions.
