# The changelog's way back to 0.4.0 lacked its steps

- **Found by:** the tester of the fixes to tools.
- **Showed:** 0.4.0's `restore --from` refused a directory that 0.5.0 had run on.
- **Cause:** It does not replace a header of a format that it does not know.
- **Fix:** The changelog says to empty the directory but for the key.
- **Test:** None in the project. The tester ran those steps on a single primary and on a pair.
