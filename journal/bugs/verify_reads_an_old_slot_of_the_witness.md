# `verify` read an old slot of the witness

- **Found by:** the developer, tracing a failure of `tools/verify_passes_a_log_that_lost_commits` in the full CI.
- **Showed:** In 7 runs of 30, `verify` called a killed primary's directory sound, though its log had lost six acknowledged commits.
- **Cause:** A witness keeps its latest versions in a file attribute, and writes a slot only now and then. The read-only disk through which `verify` looks hid attributes.
- **Fix:** It passes that one on.
- **Test:** That script, which now also demands that `verify` names the last acknowledged version. Only 3 of those 30 runs did.
