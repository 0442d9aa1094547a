# An export to /dev/stdout replaced the file behind it

- Found by: a check of import, export and diff.
- Showed: `--output /dev/stdout >> FILE` destroyed what FILE held.
- Cause: the link was followed to a regular file, and the partial file renamed over that.
- Fix: a path that leads through `/proc/self/fd` is written through that descriptor, in every command.
- Test: `tests/faults/bulk/export_to_dev_stdout_replaces_the_file.py`.
