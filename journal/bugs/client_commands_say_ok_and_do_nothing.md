# Requests were answered OK and ignored

- Showed: `CLIENT KILL`, `CLIENT PAUSE`, and `AUTH` as any user.
- Cause: OK was the default answer, to let stock clients connect.
- Fix: what is not carried out is refused, over HTTP too.
- Test: `tests/faults/clients/client_commands_say_ok_and_do_nothing.py`.
