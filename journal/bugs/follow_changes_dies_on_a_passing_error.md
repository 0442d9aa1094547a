# The examples that follow changes died on `FENCED` or `CORRUPT`

- Found by: a check, as a lead.
- Showed: a traceback, though both pass once the node is restored or mended.
- Cause: only `TIMEOUT` and `EXPIRED` were tried again.
- Fix: these and `NOSPACE` are too, with a line on stderr.
- Test: `tests/clients/test_examples_on_errors.py`.
