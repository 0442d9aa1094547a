"""POST /v1/commit?id=... is sent twice. An unknown parameter should be an error, or else the ID should count.

HOW=base64 sends the ID as `id_base64`, as the manual says for bytes that are not UTF-8, which should be
accepted.
CONTROL=1 puts the ID in the body's `id`.
"""
import json
import os
import urllib.error
import urllib.request

from rig import Node, finish, free_port

port = free_port()
primary = Node("primary").init().primary("--http", f"127.0.0.1:{port}")
how = "body" if os.environ.get("CONTROL") else os.environ.get("HOW", "query")


def post():
    body = {"body": {"id": "7f3a"}, "base64": {"id_base64": "//79/A=="}, "query": {}}[how]
    body |= {"since": 1} if body else {}
    body["operations"] = [{"op": "put", "key": "slot", "value": "TW-1"}]
    request = urllib.request.Request(
        f"http://127.0.0.1:{port}/v1/commit{'?id=7f3a' * (how == 'query')}",
        json.dumps(body).encode(),
        {"Content-Type": "application/json"},
    )
    try:
        return (
            200,
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(request)
            .read()
            .decode()
            .strip(),
        )
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode().strip()


first, second = post(), post()
finish(first == second and (first[0] == 200 or how == "query"), f"the two answers are {first} and {second}")
