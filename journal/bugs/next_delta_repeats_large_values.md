# The next delta repeated large values

Found by the tester of failures at scale. A lone follower got one commit of 48 MB twice.

**Cause.** The next body's floor was lowered to the follower's own last reported version. The guard against that counted neither large values nor pages outside the cache.

**Fix.** The guard is gone. A floor is lowered only once a survey, which counts both, has confirmed its cost in bytes. See [surveys](../surveys.md).

**Test.** `tests/faults/transfers/next_delta_repeats_large_values.py`.
