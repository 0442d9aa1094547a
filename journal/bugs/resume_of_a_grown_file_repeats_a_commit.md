# The resume of a grown file repeated a commit

- **Found by:** the tester of clients.
- **Showed:** An import lost the reply to its last commit. A client changed one of those keys, and the file grew. `--resume` exited with 0, and put the old value back.
- **Cause:** The resume cut a longer commit under the old ID, got `IDREUSED`, and sent all of it under a new one.
- **Fix:** The note says where the input ended, before the last commits go. A resume cuts there too, and empties its sorter.
  The tester of this fix found that a resume which was killed just past that cut repeated commits, since the note still lay before it. The note is now saved there.
- **Cost:** One more sync for each import.
- **Test:** `tests/faults/tools/resume_of_a_grown_file_repeats_a_commit.py`, and `killed_resume_of_a_grown_file_repeats_commits.py` beside it.
