"""Reads over HTTP, with the replies in the shape that the client protocol gives. None is a refusal."""

import base64
import json
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from typing import Any
from urllib.parse import quote, urlencode

from .keyspace import key_bytes
from .record import Span

_TIMEOUT_S = 2.0


def json_field(row: dict[str, str], name: str) -> bytes:
    return row[name].encode() if name in row else base64.b64decode(row[f"{name}_base64"])


def get_key(address: str, key: int, parameters: dict[str, Any]) -> list[Any] | None:
    if got := _get(address, "/v1/keys/" + quote(key_bytes(key), safe=""), parameters):
        version, restore_id, body = got
        return [version, restore_id, [body]]
    return None


def get_range(address: str, span: Span, parameters: dict[str, int]) -> list[Any] | None:
    bounds = {"start": key_bytes(span.start), "end": key_bytes(span.end), "limit": span.limit}
    if got := _get(
        address, "/v1/range", {**parameters, **bounds, **({"rev": "true"} if span.reverse else {})}
    ):
        version, restore_id, body = got
        page = json.loads(body or b"")
        pairs = [json_field(row, name) for row in page["records"] for name in ("key", "value")]
        return [version, restore_id, pairs, page["more"]]
    return None


def _get(address: str, path: str, parameters: dict[str, Any]) -> tuple[int, int, bytes | None] | None:
    with closing(HTTPConnection(address, timeout=_TIMEOUT_S)) as link, suppress(HTTPException):
        link.request("GET", f"{path}?{urlencode(parameters)}")
        response = link.getresponse()
        if response.status == 400:
            raise ValueError(f"a sound request was refused: {response.read()!r}")
        if response.status in (200, 404):
            version, restore_id = (int(response.headers[f"Tidemark-{n}"]) for n in ("Version", "Restore-Id"))
            return version, restore_id, response.read() if response.status == 200 else None
    return None
