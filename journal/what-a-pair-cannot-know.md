# What a pair cannot know

Four cases where a pair asks more than one would like, and whether a rule could spare the operator.

## A takeover on a member whose clone has its seat

The standby S is cut off and runs on. Its clone K calls the primary P, and is confirmed. A plain `takeover` on S then makes a second primary.

| Who | Sees the same as when | And there it must |
|---|---|---|
| P | S has restarted: one run fell silent, and another came with its disk, perhaps at its address | Resume with no operator |
| S | P has died | Take over without `--force` |

Neither hears anything else, so any rule gives up one of those two.

| Rule | Why not |
|---|---|
| P confirms a new run only once the old one has said that it ends | Every crash of a standby would need an operator. |
| S may take over only within some time of its last contact, and P waits that long before it confirms | An operator needs minutes, and so every restart would stop commits for minutes. |
| P refuses a new address | A clone may have the old one, and members could no longer move. |
| S asks the followers | Their word only forbids, and it does: one that has a later version fences S. |
| A third party | etcd does close it, as does a third member. |

It is two suspect seats, one cloned and one passed over, so it lies outside what the rules promise. It is now among the limits in `docs/guarantees.md`.

## A standby with a new disk and a new address

Its copied witness makes it a run that holds nothing, and at a new address such a run was refused: the old one might only be cut off, and obey a takeover.

| Option | Verdict |
|---|---|
| Admit it, since its files name the seat | That adds every `cp -a` of a member to the limit above. |
| Admit it if the old address refuses connections | A firewall does that too. |
| The old run says farewell as it stops, and refuses takeovers from then on | Chosen. It is proof, from the only process that could go on alone. A move begins with a clean stop anyway. |

The primary keeps the farewell in memory. If it is lost, or the old run crashed, the operator's `takeover` is needed as before.

## Both members move to new disks at once

Both witnesses are then copies. Last night's backups, put back on both, leave the same bytes.

| Option | Verdict |
|---|---|
| Count a copy in a full house, as any other restart | The move resumes. So do two old backups, which give out the lost versions again under the same restore id. |
| Resume if both logs end alike, after clean stops | Two backups that were taken in one stop do that too. |
| Resume when a follower shows nothing later, as 0.3.0 did | That is a follower's word permitting. The one that has more may be at sea. |
| Wait until an operator vouches for one | Kept. A lone primary asks the same. |

Moving one member at a time needs nobody, since the other vouches for it.

## Followers say `offline` while a pair waits

Its primary feeds them, but may have been replaced. `in_step` could therefore be false, and `catching_up` would promise progress that is not coming. They are placed just as
below a relay that is cut off. So the state stays, and its reason now names the waiting pair.
