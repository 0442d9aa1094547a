# A full standby undid a takeover

- **Found by** a record of clients under faults, before any release.
- **How it showed.** A pair's standby had 1 MiB free. The operator stopped it and took over. When it started again, commits got `NOSPACE` again.
- **Cause.** A confirmation asked only that the member was close behind and could sync, and a few small entries fit.
- **Fix.** A primary that commits alone confirms only a member that could have 16 MiB, or half its own room. The second bound lets two equally full disks pair up, since they have nothing to gain apart.
- **Left.** While such a standby runs and counts, deletes are taken, so `takeover` finds nothing to do and says that the primary takes commits.
- **Test.** `tests/faults/group/full_standby_undoes_a_takeover.py`.
