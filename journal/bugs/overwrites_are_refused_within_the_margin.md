# Pipelined overwrites are refused within the margin

- **Found by:** a check of clients on short disks.
- **Showed:** 60% of 100,000 got NOSPACE, with 45 MB free where 37 are promised to do.
- **Cause:** The newest sealed version kept the segments that the cleaner had just emptied. It was refreshed every 500 ms, just as long as a commit waits. Each refusal then prolonged the time in which nothing waits.
- **Fix:** A waiting commit refreshes that version at once, and only a wait that failed starts that time.
- **Test:** `tests/faults/full-disks/overwrites_are_refused_within_the_margin.py`.
