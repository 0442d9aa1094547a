# A follower that became a member stays absent

- **Found by:** a check of the operator's tools, as a lead.
- **Showed:** The primary listed it as an absent follower for ever, which raises alerts.
- **Cause:** A member takes a new id, and nothing forgot the old one.
- **Fix:** A group's primary forgets an absent follower that has the name of a member that counts. Sending the old id would be
  exact, but needs a stored field and a message. A namesake that is forgotten by mistake is listed again when it calls, and
  no takeover depends on the list. One that was renamed as it joined still needs `forget follower`.
- **Test:** `tests/faults/group/follower_that_became_a_member_stays_absent.py`.
