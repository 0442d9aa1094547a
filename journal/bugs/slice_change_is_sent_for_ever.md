# A ship sent one slice change to its second computer for ever

A slice that changes with no commit after it comes as a delta from a version to the same version. A ship that relays kept that as a step, which was
then always the next step for the follower that had just taken it: 5 GB in 70 s from an idle database, until the next commit. A source now keeps no step that does not lead forward.
