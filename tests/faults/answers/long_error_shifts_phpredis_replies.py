"""A phpredis client gets CONFLICT for a key of 1,019 bytes of UTF-8, and goes on with the same connection.

The error repeats the key with four characters for each byte, so its line passes the 4,096 bytes that phpredis
reads. The rest is taken for the next reply, and from then on each request gets the reply to the one before.

Each later GET must give its own key's value, or throw. Needs php with phpredis. CONTROL=1 uses a short key.
"""
import json
import os
import subprocess

from rig import Node, finish

PROGRAM = """
    $redis = new Redis;
    $redis->connect("127.0.0.1", (int) $argv[1]);
    $got = [];
    try { $redis->rawCommand("COMMIT", "IFABSENT", $argv[2], "PUT", $argv[2], "TW-2"); }
    catch (RedisException) {}
    for ($slot = 1; $slot <= 10; ++$slot) {
      try { $got[$slot] = $redis->get("slot/$slot"); } catch (RedisException) {}
    }
    echo json_encode((object) $got);
"""
key = "booking/" + "港" * (10 if os.environ.get("CONTROL") else 337)
node = Node("hq").init().primary()
node.call("MSET", key, "TW-1", *[word for n in range(1, 11) for word in (f"slot/{n}", f"cargo {n}")])
done = subprocess.run(["php", "-r", PROGRAM, str(node.port), key], stdout=subprocess.PIPE, check=True)
wrong = {f"slot/{n}": value for n, value in json.loads(done.stdout).items() if value != f"cargo {n}"}
finish(not wrong, f"{len(wrong)} of 10 GETs gave another key's value: {list(wrong.items())[:3]}")
