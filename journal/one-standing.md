# One state machine for "may it serve?"

Six places asked whether a node had lost anything, and 28 calls in 11 files wrote the witness's 22 fields. Most late bugs of the
offline commands were fixes to the follower's copy of that question that had not reached theirs.

| Option | Verdict |
|---|---|
| Keep `decide_start`, and send the other five through it | No. It only read. The bugs were in what each caller wrote. |
| Store one state in place of the role, the doubt and the fence | No. A copy that is also fenced must keep both, and three releases' witnesses would need translating. |
| **A pure value with events, whose state is derived from the record** | Chosen. `Standing` makes every change, `WitnessFile` stores, and `Witness` joins them in 40 lines. The record has 16 fields, in the same format. |

A follower's promise and its voucher moved in too. Four fields of its gate turned out to repeat the record. Invariants bind steps and not records, since a
record can come from a disk, and bad bytes must not abort.

## What the exhaustive test found

It walks every life of a follower in a world of five versions, one promotion and up to two faults.

- I took "served without a voucher" literally at first. But a rolled-back follower that starts with a link gets a voucher from the promoted primary, which knows
  nothing, and then serves the older version. So a voucher now counts only for data in its own epoch, and the follower uses the rest of its second to get there.
  That one was found on paper. It costs a needless restore id when a follower restarts over a promotion and takes longer to catch up.
- The walk then found that one which catches up in time keeps its id, though it once showed a version that the promotion abandoned. Neither node has a trace of that.
  Only a new id after every restart over a jump would close it, so it is a limit.

## Wrong guesses

- `given_up` seemed to serve only the proofs of promotion. It also kept a jump under a slow clock above what a restored follower had shown. `spent` does that now.
- The count of copies was written at a moved node's former path only by the process that saw the move. `restore` opens the witness twice, so that was lost, as it had been by any restart.
- Skips had been rare, and two repairs gave up at one: rebuilding a lost page from the log, and making a lost epoch record again. Both cross skips now.

## A new restore id after every restart over a jump

The limit above was a choice: it spared some followers a needless restore id, and gave others a wrong answer. A needless id costs clients a cache, and no
snapshot. So the rule is now the one that can be proved. What a primary from before the jump calls current bounds all that the follower showed before this run, and
if the jump keeps that version, the id stays. In every other case it is new, for the promoted node too, whose disk may have gone back like any other.

That deleted a state (`kUnvouched`), the promotion's own rule, and the exhaustive test's one excuse.
