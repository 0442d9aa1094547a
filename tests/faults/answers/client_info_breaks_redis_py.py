"""A redis-py client calls client_info(). It must get its own name back, as from Redis.

Needs redis-py. CONTROL=1 calls client_getname().
"""
import os

import redis
from rig import Node, finish

client = redis.Redis("127.0.0.1", Node("hq").init().primary().port, client_name="desk")
try:
    name = client.client_getname() if os.environ.get("CONTROL") else client.client_info()["name"]
except KeyError as error:
    finish(False, f"client_info() raised {error!r}")
finish(name == "desk", f"its name is {name}")
