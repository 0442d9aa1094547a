"""A primary that is stopped gives its followers every commit that it acknowledged."""

import itertools
import signal
import threading

import redis


def test_a_stop_under_load_loses_no_acknowledged_commit(lab, primary):
    relay = lab.follower(primary, relay=True)
    relay.wait_version(primary.put({"n": "0"}))
    ship = lab.follower(primary, "--source", relay.fleet_address)
    ship.wait_version(primary.version())
    ship.wait_state("in_step")

    stopper = threading.Thread(target=primary.stop)
    connection = redis.Connection(port=primary.port)
    acknowledged = 0
    try:
        for number in itertools.count():
            if number == 500:
                stopper.start()
            connection.send_command("COMMIT", "PUT", "n", number)
            acknowledged = connection.read_response()
    except redis.ConnectionError:
        stopper.join()

    assert relay.version() >= acknowledged and ship.version() >= acknowledged
    assert "to all 2 connected followers" in primary.log()


def test_a_stop_says_so_if_no_follower_has_the_last_version(primary, follower):
    follower.wait_version(primary.put({"n": "0"}))
    follower.process.send_signal(signal.SIGSTOP)
    try:
        last = primary.put({"n": "1"})
        primary.stop()
    finally:
        follower.process.send_signal(signal.SIGCONT)
    assert f'could not hand over the last version, {last}: it has not reached "follower1"' in primary.log()
