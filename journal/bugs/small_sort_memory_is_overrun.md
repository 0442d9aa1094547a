# A small `--sort-mb` was overrun

- Found by: a reading of the code (N15).
- Showed: `--sort-mb 1` took 127 MB.
- Cause: the merge read 64 KiB of every run at once, which is a quarter of such an input.
- Fix: the runs share the memory, down to 8 KiB each, and more runs than that are first joined in further passes. By
  default that begins at 512 GB.
- Test: `test_sorting_keeps_to_its_memory_however_many_runs_there_are` in `tests/e2e/test_data.py`.
