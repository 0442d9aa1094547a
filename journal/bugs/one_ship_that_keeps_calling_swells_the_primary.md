# One ship that kept calling swelled the primary

Found by the tester of failures at scale. A ship whose contacts were shorter than a survey got no data, and the primary gained 15 MiB a second.

**Cause.** A survey did not end with its link, and each call queued one more, with one more version.

**Fix.** A survey ends with its link or Ask. After three that led to no body, the follower gets a plain delta, which can be resumed. See [surveys](../surveys.md).

**Test.** `tests/faults/transfers/one_ship_that_keeps_calling_swells_the_primary.py`.
