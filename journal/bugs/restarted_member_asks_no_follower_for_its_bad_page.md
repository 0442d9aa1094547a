# Restarted member asks no follower for its bad page

- **Found by** the tester of groups.
- **How it showed.** A restarted survivor that could not apply an entry served nothing, though a ship with the page kept calling.
- **Cause.** Followers were turned away until the term opened, which needed that entry.
- **Fix.** Such a put is now refused. For a page that rots later, `PageAppeal` takes one follower's call at a time, and asks it for the page. With no copy, status names the manual's steps.
- **Tests.** `tests/faults/members/restarted_member_asks_no_follower_for_its_bad_page.py`, and `Quorum.ASurvivorThatCannotApplyAnEntryAsksAFollowerForItsPage` and `members/page_rots_under_a_logged_commit.py`.
