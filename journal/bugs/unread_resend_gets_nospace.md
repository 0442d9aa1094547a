# unread_resend_gets_nospace

- **Finder:** the developer of answers
- **How it shows:** A commit with an ID is made. Its resend over HTTP meets full client buffers, and must not be told NOSPACE, which means that nothing changed. CONTROL=1 leaves the buffers free.
- **Fix:** None yet.
- **Test:** `tests/faults/answers/unread_resend_gets_nospace.py`, which is expected to fail.
