# A grandchild lost files of its own

- **Found by:** a check of these fixes.
- **How it showed:** after a fork, `closefrom` and another fork, the program's own descriptors gave `EBADF`.
- **Cause:** a regression. The child kept the numbers of its parent's locked files, and replaced them again at its own fork.
- **Fix:** the child forgets them.
- **Test:** `tests/faults/library/grandchild_loses_a_file_of_its_own.py`.
