# One region's pair silenced another's alerts

- Found by: the tester of upgrades and monitoring.
- Showed: A pair took no commits for 75 s, and no alert was pending.
- Cause: The rules grouped by name alone.
- Fix: They group by region and name.
- Test: `tests/faults/members/one_regions_pair_silences_anothers_alerts.py`.
