# A full follower could not take the delete (N1)

- Found by: the tester of full disks.
- Showed: 4 to 6 of 6 full followers stayed `no_space` after the data was deleted, most also after a restart.
- Cause: two. A follower kept only 1 MiB back, which its cleaner used up. And its source gave it the body that had not fitted again and again, since by numbers of commits that was nearly fresh.
- Fixed in part: a follower that has been full gets only bodies that reach its source's newest version. With that alone, 3 or 4 of 6 still stay stuck.
- Tried: keeping the last 4 MiB for a smaller tree. With both, none of 54 was stuck, but `SmallDisk` and `full_follower_stays_with_a_cut_off_relay` failed, probably since a header's count of pages
  can be from before the delete, so that the small tree was refused too. Letting a second try of few pages take the reserve did not cure that. A file that holds the reserve is the next thing to try.
- Test: `tests/faults/full-disks/full_follower_cannot_take_the_delete.py`, which is expected to fail.
