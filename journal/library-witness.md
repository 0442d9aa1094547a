# A witness for the library

A directory cannot know that it is an older copy, or that its last record was acknowledged before it rotted.

| Option | Why, or why not |
|---|---|
| No witness; skip the versions that a torn tail could hold | No version comes twice, but the loss is silent, and an older copy goes unnoticed. Kept for when there is no witness. |
| A witness only when `state_directory` is set | Off for every existing program. |
| Always a witness, and an error where none can be kept | Stops every program whose user has no writable home, which is usual for a service. |
| **The node's witness in the node's default place, or none if that cannot be written** | Chosen. It costs a second sync for each group of commits. |
| Go on by itself after a loss | The library has no log, status or restore id to tell anyone. So it throws, and the owner accepts. |

A missing witness raises no alarm, unlike a primary's: copying a library's directory elsewhere is plain use, and no follower
can be forked by it. The database is told from another at the same path by its log's salt, which is 32 random bits.
The node's rule, one witness for a path that follows a move, was a wrong guess here. A service that restarted on an empty directory replaced
the witness, and a backup that was opened in place took it away. Each pair of database and path now has its own. Letting a copied witness only jump the version
was wrong too: it opened a restored home in silence.
An accepted loss jumps to the clock, not to the witness, because `restore` may be run by a user with another state directory.
