# Who must answer a promotion or a restore

## The problem

At 49ace3a the check had grown by excuses, and fault scripts turned each into a loss with exit code 0. `promote` and `restore` also
had different verdicts, and `promote` opened the directory as a follower before it had decided anything.

## The rule

A listed follower is accounted for only by a position that it gives during the survey, on a disk that it can vouch for.
`objection()` is a pure function of what the directory knows (`JumpPlan`) and what the fleet said (`Findings`).

Followers without an address used to be accounted for by calls that the standby had saved. The command now listens at the
node's own fleet address, so they say it again. A relay passes on only what it has heard since the survey's link opened.

| Instead | Why not |
|---|---|
| A time on each saved call | A primary can start and confirm commits within any bound. |
| Tie the saved call to the primary's run | A stopped standby cannot know that there was a later run. |
| `--force` whenever a follower has no address | That is the package's default, so every failover would need it. |

## The excuses that are left, and why each loses no confirmed commit

All rest on one invariant: **a follower confirms only after a follower that already counts has saved a list that has it.** So from
any list, however old, the followers that must answer lead to every follower that has confirmed anything since.

| Need not answer | Argument |
|---|---|
| Replaced | Its namesake has reached the version that the primary had when it left, and must answer. If it is another machine and returns, it is a newcomer again. |
| Away at a clean stop, without `--sync-followers` | The list is closed at a version that is kept. Before the primary says so, it saves those followers as newcomers. |
| Only in a list from before a jump that the fleet followed | It never called the primary of that jump, so all that it has is kept or already abandoned. |

## The excuses that went

| Excuse | What it lost |
|---|---|
| Away for 10 s when the primary was lost | The standby was cut off, `--sync-followers` was turned on, and the ship came back. The price: a failover with ships at sea needs `--force`, and the refusal names them. |
| No follower is ahead of a primary's sound witness | A follower had been promoted. |
| Any version below the kept lineage's last jump is already abandoned | The jump was a trial copy's, or an earlier try's. |
| A node with the listed name at the listed address | It was wiped, and with it the only list that named a newcomer. |
| A silent address in `--peers`, if another answers | With no list, that address was the only word of the follower. |
| An earlier promotion chose the version | Another node had been promoted since. |

## Histories that cannot be told apart

Without `--sync-followers`:

1. The primary's machine dies, and the standby runs on.
2. The standby's links are cut. The primary feeds a newcomer, and then dies.

The standby has the same bytes and hears the same silence. Refusing both would make every failover need `--force`. Feeding no
newcomer until an earlier follower lists it would close the gap, but then a ship could not be seeded while the others are at sea.
The same holds for a primary that stops cleanly, and runs again while every follower that saw it stop is down or cut off.

These two are alike as well, and here both are refused, since the first is rare and the second is plain use:

1. Every machine loses power at once.
2. Every listed follower is stopped. The primary feeds a newcomer, and then dies.

Two clones that have one name and are never connected together send what one follower would whose volume is rolled back now and then.

## Clones with different names

| Option | Outcome |
|---|---|
| A follower takes a new id when its name changes | Each restart of a container with a new host name leaves a listed ghost, and every later failover needs `--force`. |
| It takes a new id when it finds that it was rolled back | A clone that has not called yet still answers for its twin. A primary with a copied witness waits for ids that no longer exist. |
| **An answer counts only under the listed name, and a new name needs an introduction** | Kept. A renamed follower confirms nothing while all earlier ones are away, and one that is renamed during an outage must be run under its old name. |

## Wrong guesses

- That the list could be kept twice in its file, against a bad sector. It doubled what a departed follower costs the primary's disk,
  which a test bounds, and did nothing for a missing or old file. Nodes now keep whom a later list lacks for no reason.
- That a standby which is stopped just after the primary died has always noticed. That was a race, so a stopping follower now pings its source.
