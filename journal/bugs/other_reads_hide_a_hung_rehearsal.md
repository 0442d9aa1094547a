# Clients' reads hid a rehearsal that hung

- **Found by** work on the group, by reading.
- **How it showed.** One read of the primary hung while others went on. No member took a commit for 44 s.
- **Cause.** A rehearsal counted as alive while the store read any page.
- **Fix.** Only the pages that its own thread reads count.
- **Test.** `tests/faults/hung-disks/other_reads_hide_a_hung_rehearsal.py`.
