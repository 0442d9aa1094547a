# A paused follower was denied its patches

Found by the tester of failures at scale. After one pause of 12 s its lag grew to about 50 s, with its link idle.

**Cause.** The source judged the link by whether steps grew later, whatever held them up, and then withheld patches for 60 s.

**Fix.** A trial of the link begins again after the follower has been silent for 2 s, or has left a step that it has waiting for as long.

**Test.** `tests/faults/transfers/paused_follower_is_denied_its_patches.py`.
