"""While a ship's link is down, its proxy holds each tunnel: at first for 9 s, and later for good.

One ship's first tunnels are refused, and another's open. Once the link is back, neither may wait for a
tunnel that it asked for before. CONTROL=1 does not hold the first ones.
"""
import time

from faults import CONTROL, put
from fronts import front
from rig import Node, finish, until


def time_to_return(name, opens):
    asked, hold = [], 0

    def admit(_):
        asked.append(seconds := hold)
        time.sleep(0 if CONTROL and seconds == 9 else seconds)
        return opens or seconds == 0

    def drop_the_link():
        asked.clear()
        primary.kill()
        primary.start()
        until(lambda: asked, 3)

    ship = Node(name).follower(primary.addr, "--proxy", front(admit=admit))
    assert ship.reaches(put(primary, "cargo", 1), 30)
    hold = 9
    drop_the_link()
    time.sleep(8)
    hold = 1000
    time.sleep(2)
    drop_the_link()
    hold, began = 0, time.time()
    ship.reaches(put(primary, "cargo", 2), 60)
    ship.kill()
    return round(time.time() - began, 1)


primary = Node("primary").init().primary()
times = [time_to_return("refused", False), time_to_return("admitted", True)]
finish(max(times) < 8, f"back after {times} s")
