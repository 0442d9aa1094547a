"""A phpredis program on a ship with `--plain-reads` calls scan() with no pattern, which reaches outside the
slice. It goes on with the same connection.

Each later GET must give its own key's value, or throw. Needs php with phpredis. CONTROL=1 scans `slot/*`.
"""
import json
import os
import subprocess

from rig import TMP, Node, finish

PROGRAM = """
    $redis = new Redis;
    $redis->connect("127.0.0.1", (int) $argv[1]);
    $got = [];
    $any = $argv[2] ?: "*";
    $none = $argv[2] ?: null;
    foreach ([[$none], [$any], [$any, 5], [$none, 5], [$any, 5, "string"]] as $options) {
      $cursor = null;
      try { $redis->scan($cursor, ...$options); } catch (RedisException) {}
      for ($slot = 1; $slot <= 10; ++$slot) {
        try { $got[] = [$slot, $redis->get("slot/$slot")]; } catch (RedisException) {}
      }
    }
    echo json_encode($got);
"""
p = Node("p").init().primary()
version = p.call("COMMIT", *[word for n in range(1, 11) for word in ("PUT", f"slot/{n}", f"cargo {n}")])
assert p.call("SLICE", "SET", "aurora", "PREFIX", "slot/") == b"OK"
open(f"{TMP}/join.token", "wb").write(p.call("TOKEN", "ISSUE", "aurora", "SLICE", "aurora"))
ship = Node("ship")
ship.relays = False
assert ship.follower(p.addr, "--plain-reads").reaches(version, 30)
pattern = "slot/*" if os.environ.get("CONTROL") else ""
done = subprocess.run(["php", "-r", PROGRAM, str(ship.port), pattern], stdout=subprocess.PIPE, check=True)
got = json.loads(done.stdout)
wrong = {f"slot/{n}": value for n, value in got if value != f"cargo {n}"}
finish(not wrong, f"{len(wrong)} of {len(got)} answers are another key's value: {list(wrong.items())[:3]}")
