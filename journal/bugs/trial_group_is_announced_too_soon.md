# A trial group's addresses were printed before it served

- **Found by** a test that failed now and then on a loaded machine.
- **How it showed.** After a second start of `cluster --members 3`, a client found no master, or got `LOADING`.
- **Cause.** The command waited for a majority of three members. A group that restarts has that before its primary has called the roll.
- **Fix.** It also waits until each member answers reads.
- **Test.** `test_a_trial_group_starts_again_with_its_data`.
