# Upgrade with trusted disks never counts

**Found by** the tester of the fixes to groups.

**How it showed.** Members of 0.4.0 had `--trust-disk`, and had restarted. After the first was upgraded, `group wait` on it never ended.

**Cause.** Release 0.4.0 never confirms a trusted run, so its config names runs that are gone. With the option removed, an upgraded member counts none of the others.

**Fix.** The upgrade has one more step: each member first restarts without the option, on 0.4.0, which confirms its run.

**Test.** `tests/faults/seats/upgrade_with_trusted_disks_never_counts.py`.
