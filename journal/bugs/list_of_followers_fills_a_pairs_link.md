# List of followers fills a pair's link

- **Found by** the tester of groups.
- **How it showed.** With 200 absent followers on 64 kbit/s, a commit of 10 bytes soon waited 18 s.
- **Cause.** The whole list went every 2 s, ahead of the entries.
- **Fix.** It goes only when it has changed, compressed, one acknowledged part at a time, and gets at most a fifth of the link. On a thin link a standby's list is therefore older.
- **Tests.** `tests/faults/members/list_of_followers_fills_a_pairs_link.py`.
