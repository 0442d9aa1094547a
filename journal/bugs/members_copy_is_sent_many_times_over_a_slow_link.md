# Members copy is sent many times over a slow link

- **Found by** the tester of groups.
- **How it showed.** At 2 Mbit/s twice the database had arrived, and the copy went on.
- **Cause.** The member asked again every 1.5 s, and the primary queued the whole piece again. The exchange of commit IDs did the same.
- **Fix.** A repeated request gets `AlreadySent`, behind the piece. Only if that arrives alone is the piece sent again. The smallest piece is 128 KiB.
- **Tests.** `tests/faults/members/members_copy_is_sent_many_times_over_a_slow_link.py`, and `Copy.OfAPieceThatTakesSecondsIsSentOnce`.
