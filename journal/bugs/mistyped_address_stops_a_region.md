# A mistyped address in the followers' file stopped a region

A reload checked each option's kind, but only the new follower parsed its addresses, after the old one had been stopped. They are now parsed with the file, so the log names the line and nothing changes.
