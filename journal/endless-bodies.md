# A body without an end

A follower checks the root only when a body ends. A relay that sent well-formed pages under a true header could therefore fill the
follower's disk, and a follower with a full disk keeps its staged pages and waits for an operator.

| Way | Verdict |
|---|---|
| Send the root first, and check each page against its parent | Every changed page's hash would travel. Today none does, and they do not compress. |
| Limit a body by the follower's own size or free space | An empty follower has no size, and an honest body may need all the room. |
| Sign the exact number of pages | A dropped subtree that is damaged cannot be counted. |
| **Sign an upper bound** | Kept: places taken plus unsaved pages, read under the write lock. It adds 8 bytes to a header. |

The others were not built. The bound depends on the primary's file, so one version can have two headers after a restart. Nothing relied
on there being one.

A bound for each body was not enough, since a body may build on the parts of an abandoned one. Those are dropped once they come to
twice the bound. That also stopped honest followers, until [superseded pages were freed](staged-work.md).
