# What a pair cannot know

Three cases where a pair asks more than one would like, and whether a rule could spare the operator.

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
