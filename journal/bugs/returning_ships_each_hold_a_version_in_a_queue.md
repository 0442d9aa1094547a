# Returning ships each held a version in a queue

Found by the tester of failures at scale. With documents in the data, each ship that returned added 20 MiB to a busy primary, up to 1,139 with 48.

**Cause.** Each Ask posted a survey of large values, which captured the newest version and waited in the workers' queue. Ending its hold did not reach the queued job.

**Fix.** A survey that waits has no version. It runs in parts, and each part takes the newest when its turn comes. See [surveys](../surveys.md).

**Test.** `tests/faults/transfers/returning_ships_each_hold_a_version_in_a_queue.py`, and `Surveys.*`.
