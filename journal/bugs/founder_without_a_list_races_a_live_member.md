# A founder without a list races a live member

**Found by** the developer of groups, on adding the founding with `--etcd` alone to the model.

**What the model shows.** With no list the founder takes the first caller, and the third joins later. Within three terms and six entries, no rollback or clone from any moment of that loses a commit.
Nor does an image from before the founder chose its partner, while etcd keeps its record. If etcd has lost that too, the image founds a second group with an empty third member
(`LIMIT_ETCD_FORGETS_THE_FOUNDING`). That is the limit of an image from before the founding.

**The bug.** The limit rests on the image seeing just what a first start sees. But it founded at the first call, although a member with the commits was running and about to call. And it
ignored a primary's heartbeats.

**Fix.** With no list it waits 2.25 s, and a primary's heartbeat objects as a standby's call does. This can only forbid. A primary with an earlier version does not object, since a restore has replaced it.

I first waited 375 ms, and my test passed by mistake, since it had no etcd. With etcd it failed: a member needs up to 1.5 s to give up its dead link to the rebooted machine.

**Not chosen.** Requiring `--members` would close the case with one empty partner, but would refuse the command lines of 0.4.0.

**Test.** `Seats.WithNoListAnImage…` and `Limits.WithNoListAnImage…` in the simulator, and the bounds "founding with no list" in `tests/model/test_quorum.py`.
