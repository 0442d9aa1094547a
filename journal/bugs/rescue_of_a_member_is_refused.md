# The rescue of a member is refused

**Found by** the developer of groups, who tried the single primary's cases on a pair.

**How it showed.** On a member, the manual's `restore --from` always exits with 2. On a primary that had stepped down, `backup` waited a minute for another primary.
A member that commits alone and loses its entries or its witness then casts no vote, and `takeover --force` is refused.

**Cause.** The procedure was written for a single primary.

**Fix.** The manual has the steps. A member that is not alone needs no rescue, since another has its commits. One that is alone takes the backup, and the group is restored from it.

**Test.** `tests/faults/members/rescue_of_a_member_is_refused.py`.
