"""A client with its own address, which a gateway and a chain's quota tell apart from others."""

import http.client
import json
import subprocess

from harness.api import METHOD_PREFIX, Json, describe_outcome, parse_response
from harness.node import Node


class ClientConnection:
    """One HTTP connection from `source_address` to `server`. Without a response, a call raises an exception."""

    def __init__(self, server: Node, source_address: str, timeout_seconds: float = 20) -> None:
        subprocess.run(["ip", "address", "replace", f"{source_address}/32", "dev", "lo"], check=True)
        self._connection = http.client.HTTPConnection(
            server.public_address, timeout=timeout_seconds, source_address=(source_address, 0)
        )

    def submit(self, request: Json) -> str:
        """Returns "a receipt" or an error code."""
        headers = {"content-type": "application/json"}
        self._connection.request("POST", f"{METHOD_PREFIX}Submit", json.dumps(request), headers)
        response = self._connection.getresponse()
        return describe_outcome(parse_response(response.status, response.read().decode()))
