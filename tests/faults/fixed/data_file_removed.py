"""Once its data file is deleted, a running primary must stop acknowledging commits, or at least report
trouble.
"""
import os
import time

from process_rig import at, primary, run


def main():
    node = primary()
    node.call("COMMIT", "PUT", "before", "1")
    os.unlink(at("db", "data"))
    start, acknowledged, noticed = time.monotonic(), 0, False
    while not noticed and time.monotonic() - start < 48:
        reply = node.call("COMMIT", "PUT", f"key{acknowledged}", "1")
        acknowledged += isinstance(reply, int)
        status = node.status()
        noticed = not isinstance(reply, int) or status["state"] != "serving" or bool(status["state_reason"])
        time.sleep(0.1)
    seconds = time.monotonic() - start
    print(
        "state:",
        status["state"],
        "; checkpoints:",
        status["store"]["checkpoints"],
        "; exit code on SIGTERM:",
        node.stop(),
    )
    again = primary()
    print("restart:", again.proc.poll(), again.text().splitlines()[-1])
    print(
        f"{acknowledged} commits acknowledged in the {seconds:.0f} s after the deletion; noticed: {noticed}"
    )
    return noticed


run(main)
