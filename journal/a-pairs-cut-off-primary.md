# A pair's primary that cannot hear its standby

It must go on serving reads and feeding followers, since the standby is most likely just restarting. At first it also went on sending heartbeats.
I cut only the link between the two, and told the standby to take over. After 60 s the depot still followed the old primary, whose heartbeats told it
that it was current. A follower never leaves a primary that talks, and its probe of other addresses looks only for a jump, which a takeover does not make.

| Option | Verdict |
|---|---|
| Stop feeding when the lease ends, as in a group of three | A ship with a short contact would get nothing while a standby reboots. |
| Let the follower's probe move to any later version | Followers of 0.3.0 would stay, the probe comes once a minute, and the lag would be false until then. |
| Let the new primary call the followers | It can call only those that listen. |
| Act as a relay that is cut off, and advise the followers to look elsewhere | Chosen. It uses only frames that 0.3.0 knows. |

So once the promise has run out there is no heartbeat, and the pulse says `kCutOff`. I first meant to say `kCatchingUp`. Reading `place` showed that such a
source takes every caller, and every follower below a relay is then looking for a source, so the whole tree would have collapsed onto the primary.

The advice is an empty `Redirect`, after 1.5 s and then less often, up to every 20 s. A follower that takes it moves only to a source that is in step.

The price: while a pair waits, its followers say `offline` and their lag grows, though no commit is being made. Nobody on that side can know that.
