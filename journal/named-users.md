# Named users

Any client that could write could also issue tokens, or send `DELRANGE "" ""` through an unset shell variable, and nothing was logged.

**Where the checks are.** One in each request would be missed by the next request. Reads of both protocols pass through `Reader`, where a slice's bounds
are checked too, and commits through `Connection::commit`. A request that the writer decides names its keys as operations, so the same check covers it.
Two paths reach neither in time, and have a line of their own: a blocked `CHANGES`, whose waking would tell of a foreign key, and `WATCH`.

**A subset that refuses.** Redis's file can allow or deny single commands. Passing over `-del` would leave a user able to do what the file forbids, so an unknown rule stops the start or the reload.
The error gives the word's number and never its text, since the likeliest mistake is a password without its `>`.

**`~app/* +@all`** is how most Redis files give an application its keys. Read literally, it allows `BACKUP` and `TOKEN ISSUE`, which hand out every key.
A list of which operators' requests show data would go stale, so operating needs `~*`.

**A reload.** Closing the connections of a changed user was simpler, but fails a request in each pooled client, perhaps an `INCR` whose outcome is then unknown.
A connection instead compares one pointer at each request. A transaction that was queued under other rights is discarded.

**A near miss.** `import` settles a commit ID by sending `DELRANGE a a`. It would have needed the right to delete ranges, so a range with no room for a key needs none, and is not logged.
