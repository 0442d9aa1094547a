# A page was too large instead of shorter

- **Found by:** a check of clients.
- **How it showed:** RANGE over HTTP and CHANGES gave an error for ordinary limits.
- **Cause:** a page stopped by its raw bytes, but the cap on replies counted escapes and working memory.
- **Fix:** a range also stops by its encoded size. A page of changes has at most 100,000, over HTTP at most 4 MiB, and
  its working memory is not held against the cap.
- **Test:** `tests/faults/clients/page_too_large_instead_of_more.py`.
