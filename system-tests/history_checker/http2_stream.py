"""One bidirectional call over cleartext HTTP/2, in the framing of Connect, gRPC or gRPC-Web, with JSON messages."""

import asyncio
import json
import struct
from collections.abc import AsyncGenerator

import h2.connection
import h2.events
import h2.exceptions

from history_checker.history import Json


async def exchange_messages(
    target: str, method: str, protocol_name: str, requests: list[Json], other_headers: dict[str, str]
) -> AsyncGenerator[Json | None, None]:
    """Yields each response message, and then None if the stream ended without an error."""
    host, port = target.rsplit(":", 1)
    reader, writer = await asyncio.open_connection(host, int(port))
    connection = h2.connection.H2Connection()
    connection.initiate_connection()
    headers = {":method": "POST", ":scheme": "http", ":authority": target}
    headers |= {":path": f"/buttonwood.v1.Buttonwood/{method}", "te": "trailers", **other_headers}
    connection.send_headers(1, [*headers.items(), ("content-type", f"application/{protocol_name}+json")])
    payloads = [json.dumps(request).encode() for request in requests]
    unsent, received = b"".join(struct.pack(">BI", 0, len(payload)) + payload for payload in payloads), b""
    try:
        while True:
            while unsent and (size := min(connection.local_flow_control_window(1), 16384, len(unsent))) > 0:
                connection.send_data(1, unsent[:size], end_stream=size == len(unsent))
                unsent = unsent[size:]
            writer.write(connection.data_to_send())
            if not (data := await reader.read(1 << 18)):
                return
            for event in connection.receive_data(data):
                if isinstance(event, h2.events.DataReceived):
                    connection.acknowledge_received_data(event.flow_controlled_length, 1)
                    received += event.data
                    while len(received) >= 5 and len(received) >= (end := 5 + int.from_bytes(received[1:5], "big")):
                        flags, body, received = received[0], received[5:end], received[end:]
                        if flags == 0:
                            yield json.loads(body)
                        elif (
                            "error" not in json.loads(body)
                            if flags == 2
                            else b"grpc-status:0" in body.replace(b" ", b"")
                        ):
                            yield None
                elif isinstance(event, h2.events.TrailersReceived) and (b"grpc-status", b"0") in event.headers:
                    yield None
                elif isinstance(event, h2.events.StreamEnded | h2.events.StreamReset | h2.events.ConnectionTerminated):
                    return
    except h2.exceptions.H2Error:
        return
    finally:
        writer.close()
