# A transfer kept a backup from running beside a pin

- **Found by:** a tester who read the change that gave surveys a hold.
- **Showed:** With pins past three quarters of the budget, `tidemark backup` got `NOSPACE` as soon as one follower had a pace. 0.5.0 does the same. By the code, each part of a survey would now have done it too.
- **Cause:** One backup may always run beside the pins. But any other hold counted as that backup, and a paced chain always has one.
- **Fix:** Only a backup or a delta file counts.
- **Test:** `HoldsTest.ATransferBehindACostlyPinKeepsNoBackupWaiting`.
