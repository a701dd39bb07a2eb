"""A Connect/JSON client that records every request and reply."""

import asyncio
import base64
import json
import random
import struct
from collections import defaultdict
from collections.abc import AsyncGenerator
from typing import Any

import aiohttp

from harness.protocol import KeyType, Operation
from history_checker.history import Call, History, Json

CALL_TIMEOUT_SECONDS = 21.0  # above the 16 s for which a call waits for its chain
NO_REPLY = "NO_REPLY"
AUDITOR, REVOKED = "auditor", "revoked"  # names of API keys
TRANSPORT_ERRORS = (aiohttp.ClientError, TimeoutError, asyncio.IncompleteReadError, OSError)


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def parse_error(body: Json) -> Json:
    """Returns the Error detail of a Connect error, or its RPC code if it has none."""
    for detail in body.get("details", []):
        if detail["type"] == "buttonwood.v1.Error":
            return dict(detail["debug"])
    return {"code": f"RPC_{body.get('code')}", "message": body.get("message", ""), "retriable": True}


def describe_transport_error(error: BaseException) -> Json:
    return {"code": NO_REPLY, "message": type(error).__name__, "retriable": True}


def build_readable_request(operation: Operation) -> tuple[str, Json]:
    """Returns the method and its request."""
    request = {
        "chain": operation.chain,
        "transferId": operation.transfer_id,
        "validUntilMs": str(operation.valid_until_ms),
        "signature": {
            "scheme": f"SIGNATURE_SCHEME_{operation.key_type.name}",
            "publicKey": "0x" * (operation.key_type == KeyType.ETHEREUM) + operation.public_key.hex(),
            "value": operation.signature.hex(),
        },
    }
    if operation.setting:
        return "Submit", {"encoded": encode_base64(operation.encode())}
    if operation.guard:
        request["guard"] = {"key": operation.guard[:16].hex(), "runId": operation.guard[16:].hex()}
    outputs = []
    for output in operation.outputs:
        payee: Json = {"recipient": output.recipient, "token": output.token, "amount": str(output.amount)}
        if operation.is_issue:
            payee["tokenIndex"] = int(payee.pop("token").split(":")[1])
            if operation.supply_cap is None:
                return "MintToken", {**request, **payee}
            return "CreateToken", {**request, **payee, "supplyCap": str(operation.supply_cap)}
        payee["reference"] = output.reference
        if operation.is_local:
            return "Transfer", {**request, **payee}
        payee["returnable"] = output.is_returnable
        payee |= {"lifetimeSeconds": output.lifetime_seconds} if output.lifetime_seconds else {}
        outputs.append({"destination": output.destination, "claimMode": output.claim_mode, **payee})
    return "Withdraw", {**request, "outputs": outputs}


class Client:
    def __init__(self, history: History, generator: random.Random) -> None:
        self.history = history
        self.random = generator
        self.gateways: list[str] = []
        self.replicas: dict[int, list[str]] = defaultdict(list)
        self.api_keys: dict[str, str] = {}  # by name. A call without the context `key_name` uses AUDITOR.
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=4), cookie_jar=aiohttp.DummyCookieJar()
        )

    async def close(self) -> None:
        await self._session.close()

    def set_targets(self, nodes: list[tuple[str, str]]) -> None:
        """Replaces the known servers with `nodes`, pairs of a node name and its public address."""
        self.gateways = [address for name, address in nodes if name.startswith("gateway")]
        self.replicas.clear()
        for name, address in nodes:
            if name.startswith("chain"):
                self.replicas[int(name.split("-")[1])].append(address)

    def _build_headers(self, key_name: str = AUDITOR) -> dict[str, str]:
        return {"authorization": f"Bearer {self.api_keys[key_name]}"} if key_name else {}

    def choose_gateway(self) -> str:
        return self.random.choice(self.gateways)

    def choose_target(self, chain: int | None) -> str:
        """Returns a gateway, or a replica of `chain` if that is given."""
        return self.random.choice(self.gateways + (self.replicas[chain] if chain is not None else []))

    async def call(
        self, target: str, method: str, request: Json, timeout: float = CALL_TIMEOUT_SECONDS, **context: Any
    ) -> Call:
        start = self.history.get_time()
        # The call is recorded first, so that a cancelled one counts as unanswered.
        call = Call(method, target, request, start, start, None, describe_transport_error(TimeoutError()), context)
        self.history.calls.append(call)
        try:
            url, headers = build_url(target, method), self._build_headers(context.get("key_name", AUDITOR))
            async with asyncio.timeout(timeout), self._session.post(url, json=request, headers=headers) as reply:
                body = json.loads(await reply.read())
            call.response, call.error = (body, None) if reply.status == 200 else (None, parse_error(body))
        except TRANSPORT_ERRORS as error:
            call.error = describe_transport_error(error)
        finally:
            call.end = self.history.get_time()
        return call

    async def call_until_final(self, method: str, request: Json, chain: int | None = None, **context: Any) -> Call:
        """Repeats a call at random targets until it has a response or an error that is not retriable."""
        delay = 0.05
        while True:
            call = await self.call(self.choose_target(chain), method, request, **context)
            if call.error is None or not call.error["retriable"]:
                return call
            await asyncio.sleep(delay * self.random.uniform(0.5, 1.5))
            delay = min(2 * delay, 1.5)

    async def submit_stream(self, target: str, requests: list[Json], protocol_name: str, **context: Any) -> Call:
        """Records one SubmitStream as one call, whose response has the results of all its messages."""
        from history_checker.http2_stream import exchange_messages  # Only this call needs the package h2.

        start = self.history.get_time()
        response: Json = {"results": [], "receiptGroups": []}
        request = {name: value for name, value in requests[0].items() if name != "operations"}
        call = Call("SubmitStream", target, request, start, start, response, None, context)
        context["protocol"] = protocol_name
        self.history.calls.append(call)
        try:
            async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
                async for message in exchange_messages(
                    target, "SubmitStream", protocol_name, requests, self._build_headers()
                ):
                    if message is None:
                        context["is_complete"] = True
                    for name in response:
                        response[name] += (message or {}).get(name, [])
        except TRANSPORT_ERRORS:
            pass  # The operations without a result have an unknown outcome.
        finally:
            call.end = self.history.get_time()
        return call

    async def subscribe(self, target: str, method: str, request: Json) -> AsyncGenerator[Json, None]:
        """Yields the messages of a server stream until it ends or fails."""
        payload = json.dumps(request).encode()
        start = self.history.get_time()

        def record_message(response: Json | None, error: Json | None) -> None:
            self.history.calls.append(
                Call(method, target, request, start, self.history.get_time(), response, error, {})
            )

        try:
            async with self._session.post(
                build_url(target, method),
                data=struct.pack(">BI", 0, len(payload)) + payload,
                headers={"content-type": "application/connect+json", **self._build_headers()},
                timeout=aiohttp.ClientTimeout(sock_connect=3, sock_read=CALL_TIMEOUT_SECONDS),
            ) as reply:
                while True:
                    flags, length = struct.unpack(">BI", await reply.content.readexactly(5))
                    message = json.loads(await reply.content.readexactly(length))
                    if flags & 2:  # end of stream
                        if "error" in message:
                            record_message(None, parse_error(message["error"]))
                        return
                    record_message(message, None)
                    yield message
        except TRANSPORT_ERRORS as error:
            record_message(None, describe_transport_error(error))


def build_url(target: str, method: str) -> str:
    return f"http://{target}/buttonwood.v1.Buttonwood/{method}"
