"""With no commits and --pace 1h, a follower's link should be nearly silent. The bar, 100 B/s, is this
script's own.
"""
import time

from process_rig import follower, primary, run


def main():
    node = primary()
    node.call("COMMIT", "PUT", "k", "1")
    copy = follower("copy", node.fleet, "--pace", "1h")
    assert copy.reaches("in_step")
    time.sleep(5)

    def moved():
        status = copy.status()
        return status["fleet_bytes_received"] + status["fleet_bytes_sent"]

    before = moved()
    time.sleep(20)
    rate = (moved() - before) / 20
    print(
        f"idle link, by the follower's own counters: {rate:.0f} B/s, {rate * 86400 * 30 / 1e9:.2f} GB in 30"
        " days"
    )
    return rate < 100


run(main)
