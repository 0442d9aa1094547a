# An export wrote into its own socket

- Found by: a check of the operator's tools.
- Showed: `--output /dev/fd/6`, not passed on by sudo, exited 0 with no output.
- Cause: the fix for `/dev/stdout` trusted any open descriptor.
- Fix: only those that were open at the start count.
- Test: `tests/faults/bulk/export_writes_into_its_own_socket.py`.
