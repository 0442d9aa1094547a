# A switchover right after the founding ended a hold on tokens

- Found by: `grants/switchover_ends_a_hold`, once in a whole run. It then failed 3 times in 20, and once in 40 on 0.5.0.
- Showed: the founder's list of revocations was damaged, so it fed nobody. After a switchover within 50 ms, a revoked token read new data.
- Cause: the founder turned its doubt into a hold only once it led, and that hold reached the log a moment later. Its successor never had the doubt.
- Fix: the hold is in the log's start. The unchanged script then passed 100 times in 100.
