# A follower whose pace grew said that it was offline

Its source fell quiet at once, but the follower still expected a heartbeat within the second that the old pace allowed. So after a SIGHUP, or when its budget lengthened the pace, it said
`offline` and blamed the primary until its next ping. The allowance now grows with the pace, counted from the last heartbeat.
