# A copy that was put back on exFAT went unnoticed

- **Found by:** the tester of assumptions about libraries.
- **Showed:** The primary booked a slot again, and a ship went back.
- **Cause:** exFAT gives the time of modification for the time of change, and a copy keeps it.
- **Fix:** A canary that was born after its time of change is a copy. Where there are no times of birth, the node sets the witness's time, and refuses the file system if the time of change follows. My first probe set only that one time, which exFAT's FUSE driver ignores. The kernel's driver and sshfs were not run.
- **Test:** `tests/faults/history/copy_put_back_on_exfat_goes_unnoticed.py`.
