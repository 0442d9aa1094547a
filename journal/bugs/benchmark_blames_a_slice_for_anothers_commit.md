# The benchmark blamed a slice for another client's commit

- **Found by** the tester of a large fleet.
- **Showed** as "sea-2 has other records than the primary", after one commit during the last check. This is the report of the run at 1,200 followers.
- **Cause:** two scans were compared whatever their versions.
- **Fix:** unless both have one version, the run fails and says that another client is committing.
- **Test:** `checks/benchmark_blames_a_slice_for_anothers_commit`.
