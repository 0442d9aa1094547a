# A replaced primary answered HTTP reads as the primary

- Found by: the developer of the pair's rules, who listed it as a limit.
- Showed: For up to 4 s after a takeover, a pair's cut-off primary gave old values over HTTP while its role was `primary`.
- Cause: Only RESP reads waited for the standby's confirmation when the promise had run out.
- Fix: HTTP reads wait too. One that waits until the member stands back gets 503.
- Test: `test_a_replaced_primary_answers_no_http_read_as_the_primary`.
