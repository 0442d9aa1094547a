# Files that vanish under a running node

With `data` deleted, 0.1.0 went on acknowledging commits into a file that no longer had a name, and could not start again.

The node's descriptor is then the only way to the data, so exiting is the worst answer. The options, weighed but not all built:

| Option | Why not |
|---|---|
| Check in upkeep, and report | Half a second of commits are acknowledged into nothing, and the data still dies with the process. |
| `linkat` the open file back | Linux refuses it once a file has no links. |
| Copy it back at once, swap the descriptor with `dup2`, and go on | No restart is needed. But someone who runs `rm DIR/*; cp backup/* DIR/` would then overwrite the live copy in place, where the nameless file is safe from them. |
| **Stop writing, serve on, copy it back half a second later** | Chosen. It costs a restart, and loses nothing. |

Files that the node has finished writing cannot go stale, so they are put back without a stop.

The check runs after each sync, as one `statx` for each file open for writing. It never asks for times, which would make
every later sync write the inode. It sits inside the real disk rather than around `Disk`, so the store needs no knowledge
of it; the price is that the simulator does not run it, and the history checker's `deleted_files` does.

A file that is cut short cannot be copied back. The pages are still in memory, so `tidemark backup` saves them.

Writing the test for a lack of descriptors found another fault: Asio opens a thread's descriptors at its first socket, and
threw from the accepting thread when none was left, which ended the server.
