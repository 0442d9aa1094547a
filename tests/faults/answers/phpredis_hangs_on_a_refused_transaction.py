"""phpredis, with its default settings, sends a transaction whose condition fails, and one that writes on a
follower.

Each request is QUEUED, and EXEC then gets one error. phpredis takes any first line for the head of an array,
and waits for a reply to each request until its socket's timeout of 60 s. It then throws a read error, so the
program cannot tell a CONFLICT from a lost reply. TIMEOUT, NOSPACE and a waiting group's READONLY do the same.

Each must be told within 20 s that it failed. Needs php with phpredis.
CONTROL=1 sends transactions that succeed.
"""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Node, finish

PROGRAM = """
    $redis = new Redis;
    $redis->connect("127.0.0.1", (int) $argv[1]);
    try {
      $redis->multi();
      $redis->rawCommand(...array_slice($argv, 2));
      echo json_encode($redis->exec());
    } catch (RedisException $error) { echo $error->getMessage(); }
"""
primary = Node("hq").init().primary()
depot = Node("depot").follower(primary.addr)
assert depot.reaches(primary.call("COMMIT", "PUT", "slot/1", "TW-1"), 30)


def transact(node, request):
    began = time.time()
    words = ["php", "-r", PROGRAM, str(node.port), *request.split()]
    said = subprocess.run(words, stdout=subprocess.PIPE, text=True, check=True).stdout
    return round(time.time() - began), said[:24]


control = os.environ.get("CONTROL")
nodes = [primary, primary if control else depot]
requests = [f"COMMIT IFABSENT slot/{2 if control else 1} PUT slot/1 TW-2", "SET slot/3 TW-3"]
with ThreadPoolExecutor() as pool:
    outcomes = list(pool.map(transact, nodes, requests))
finish(max(outcomes)[0] < 20, f"seconds and answers, for the condition and for the write: {outcomes}")
