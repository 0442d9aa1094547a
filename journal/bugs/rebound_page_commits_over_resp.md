# A rebound page committed over RESP

- **Found by:** the tester of the guards.
- **How it showed:** `DEL /bookings/17 HTTP/1.1` deleted a key.
- **Cause:** only `POST` and `Host:` closed the connection, and the request line comes first.
- **Fix:** the parser refuses an inline command that ends in an HTTP version.
- **Test:** `tests/faults/answers/rebound_page_commits_over_resp.py`.
