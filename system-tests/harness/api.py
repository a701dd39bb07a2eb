"""A Connect/JSON client of the public API."""

import base64
import http.client
import json
import struct
from collections.abc import Iterator
from typing import Any

from harness.protocol import Operation

Json = dict[str, Any]

CALL_TIMEOUT_SECONDS = 21  # above the 16 s for which a call waits for its chain
METHOD_PREFIX = "/buttonwood.v1.Buttonwood/"


def send_request(
    address: str, path: str, body: str | None = None, timeout_seconds: float = CALL_TIMEOUT_SECONDS
) -> tuple[int, str]:
    """Returns the HTTP status, or 0 without a response, and the body. A request with a `body` is a POST."""
    connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
    try:
        connection.request("GET" if body is None else "POST", path, body, {"content-type": "application/json"})
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


def call_api(address: str, method: str, request: Json, timeout_seconds: float = CALL_TIMEOUT_SECONDS) -> Json:
    """Returns the response, or {"error": {"code": ..., "message": ..., "retriable": ...}}."""
    return parse_response(*send_request(address, METHOD_PREFIX + method, json.dumps(request), timeout_seconds))


def parse_response(status: int, text: str) -> Json:
    try:
        body: Json = json.loads(text)
    except ValueError:
        return {"error": {"code": "NO_REPLY", "message": text, "retriable": True}}
    if status == 200:
        return body
    for detail in body.get("details", []):
        if detail["type"] == "buttonwood.v1.Error":
            return {"error": detail["debug"]}
    return {"error": {"code": f"RPC_{body.get('code')}", "message": body.get("message", ""), "retriable": True}}


def read_subscription(address: str, method: str, request: Json, timeout_seconds: float = 20) -> Iterator[Json]:
    """Yields each message of a Connect stream. The last may hold an `error`."""
    connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
    try:
        headers = {"content-type": "application/connect+json"}
        connection.request("POST", METHOD_PREFIX + method, encode_stream_message(request), headers)
        response = connection.getresponse()
        while header := response.read(5):
            yield json.loads(response.read(struct.unpack(">BI", header)[1]))
    except (OSError, http.client.HTTPException) as error:
        yield {"error": type(error).__name__}
    finally:
        connection.close()


def encode_stream_message(message: Json) -> bytes:
    body = json.dumps(message).encode()
    return struct.pack(">BI", 0, len(body)) + body


def split_result(result: Json) -> tuple[Any, Any]:
    """Returns (response, None) or (None, error)."""
    return (None, result["error"]) if "error" in result else (result, None)


def describe_outcome(result: Json) -> str:
    return str(result["error"]["code"]) if "error" in result else "a receipt"


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def encode_operation(operation: Operation) -> Json:
    """Returns the request of Submit, which is also an item of SubmitBatch."""
    return {"encoded": encode_base64(operation.encode())}


def build_transfer_request(operation: Operation) -> Json:
    """Returns the request of GetReceipt and GetTransferStatus."""
    return {"source": operation.chain, "sender": operation.sender, "transferId": operation.transfer_id}


def build_claim_request(result: Json) -> Json:
    """Returns the request of IsClaimed for the first exit of Submit's `result`."""
    return {name: result["receipt"]["exits"][0][name] for name in ("destination", "source", "position")}
