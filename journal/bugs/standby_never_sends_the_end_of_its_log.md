# A standby never sends the end of its log

- **Found by** a developer, by reading, before any release.
- **How it showed.** It did not. A primary steps down when an answer shows an entry of its term that it lacks, but it could tell that only from a longer log.
- **Cause.** `Appended::end` was declared and checked, and never set.
- **Fix.** The standby sets it.
- **Test.** `Group.APrimaryStepsDownAtAStandbysEntryOfItsOwnTermThatItLacks`.
