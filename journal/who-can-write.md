# Who can write, and who may stand

**Problem.** A group went by who answered. A member with a full disk answers, and so does one that needs a copy, so commits hung and removals could not be committed.
And a member that could not serve neither stood nor voted for a shorter log, which left some majorities without a primary.

## Telling that a member cannot sync

| Option | Verdict |
|---|---|
| The primary times each member's progress | Not built. A commit of 12 MB on a link of 3 MB/s shows none for 8 s, and the primary could give no reason. |
| **The standby says so in each answer** | Kept. It knows of a full disk at once, and can time its own write. The fields come after those of 0.2.0, which ignores them. |

An idle member does not know that its disk is full, so a removal first sends a trial entry. A disk that fills between the two entries still stops commits, with `NOSPACE`, until it has room.

## A longest log that cannot serve

| Option | Verdict |
|---|---|
| It votes for a shorter log | Loses commits. |
| A candidate fetches the missing entries from its voter | Not built: a second way to move entries, with its own proof. |
| **It wins the term as a caretaker, and passes it on** | Kept. Only the rule of who may stand changes, and the model covers it. It costs 1.5 s more than another takeover. |

If no member has every commit ID, the choice is between the IDs and a primary. After 5 s the caretaker gives the IDs up and logs that. Resends with `SINCE` then get `UNKNOWN`.

## Stepping down

A released lease cannot be taken back within the term, so a primary must know beforehand that a successor can claim one. Its own last call to etcd may be 3 s old,
and its own etcd server may share the bad disk. So the standbys try etcd when asked. What is left is an etcd that fails in the few milliseconds between that read and the claim.

## The primary's own sync

Each commit now waits for the later of the primary's sync and the fastest standby's. They run side by side, and the standby's has a round trip on top, so a sound disk costs nothing.
A late sync on the primary used to be hidden for 5 s. It now pauses commits, and after 750 ms a standby takes over, in under 1.1 s in the simulator.

## Rotted IDs on a running primary

Handing over to a standby would need one in step, which a group of one with a joiner lacks. So the window is written again from memory. A slot there has lost
its bucket's bits to the chain's link, so the chains are walked to get them back. Commits wait meanwhile, and the window is held twice until the checkpoint.
