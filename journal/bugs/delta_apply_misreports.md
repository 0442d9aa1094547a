# `delta apply` said that a loading follower serves

- Found by: a check of the clients.
- Showed: "now serves version N", while every read got `LOADING`.
- Cause: the reply gives the version held, shown or not.
- Fix: the command then asks what reads get, and says that.
- Test: `tests/faults/clients/delta_apply_misreports.py`.
