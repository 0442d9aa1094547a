# A full list of followers

The list holds 16,384 rows, so that it fits a frame and no relay can swell every node. A relay can report any number.

| Whom to drop | Verdict |
|---|---|
| Those longest away | As it was. A flood's rows are fresh, so the ships at sea went first. So they did in an honest fleet that was full of replaced rows. |
| The newcomer | Not built. After one flood no real follower could join the list, or count toward `--sync-followers`. |
| From the token that most rows name | Not built. A relay writes that field itself. |
| **A replaced one, or else from the token, and then the link, that brought the most** | Kept. The primary knows both for itself. 2,048 are chosen with one pass. |

My wrong guess was that nothing could be done, since a relay with 16,384 real followers sends the same bytes as one that invents them.
That shows only that the flooded link's own rows cannot be told apart. A real one can still go: if it was reported on that link, if the flood has its token and
a link for each row, or if the primary has restarted since, because who reported whom is not saved. So a drop must also stop a promotion.

| To remember a drop | Verdict |
|---|---|
| A flag in the list | Not built. It needs two new formats, a rule for merging lists, and a command to clear it. |
| **A row that stands for the dropped** | Kept. It is saved, passed on, carried over, excused after a clean stop and forgotten as their rows would have been. |

A running follower whose list is full carries over nobody from its older list, and notes nothing. That differs from the primary's own drop only if the primary
has lost both of its files and then listed 16,384 followers.
