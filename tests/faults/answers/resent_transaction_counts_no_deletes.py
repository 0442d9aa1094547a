"""A transaction with an ID is sent twice. A repeat must get the first answer, so one with DEL or UNLINK,
whose counts the primary does not keep, must be refused and change nothing. CONTROL=1 deletes with COMMIT DEL.
"""
import redis
from faults import CONTROL
from rig import Node, finish

primary = Node("primary").init().primary()
client = redis.Redis(port=primary.port)


def transact(requests):
    pipeline = client.pipeline()
    for request in requests:
        pipeline.execute_command(*request)
    try:
        return pipeline.execute()
    except redis.ResponseError:
        return "refused"


wrong = []
for word in "DEL", "UNLINK":
    for step in 1, -1:
        version = primary.call("COMMIT", "PUT", "a", "1")
        delete = ["COMMIT", "DEL", "a"] if CONTROL else [word, "a"]
        requests = [delete, ["COMMIT", "ID", f"{word}{step}", "SINCE", version, "PUT", "b", "1"]][::step]
        first, again = transact(requests), transact(requests)
        if first != again or (first == "refused") != (primary.call("GET", "a") == b"1"):
            wrong.append((requests, first, again))
finish(not wrong, f"{len(wrong)} of 4 repeats got another answer: {wrong}")
