"""ISO-2, MON-1: under `ulimit -n 1024`, 1,200 subscribers leave a node the descriptors that it needs for itself.

They are within `max_connections` and `max_connections_per_client`. A gateway must answer /healthz, and serve an earlier client after
a failover. A sequencer with such subscribers must not exit. With --control the hard limit is 16,384.
"""

import http.client
import json
import resource
import signal
import socket
import struct
import time
from typing import Any

from harness.api import encode_operation
from harness.deployment import LARGE_BALANCE, Deployment
from harness.loads import WithdrawalLoad, list_violations
from harness.node import Node
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log, summarize_violations
from harness.waiting import poll_until

DESCRIPTOR_LIMIT = 16_384 if IS_CONTROL else 1024
SUBSCRIBER_COUNT = 1200


def open_subscriptions(node: Node) -> list[socket.socket]:
    """Subscribes from 12 addresses to a height that the chain never reaches, so that only heartbeats arrive."""
    host, port = node.public_address.split(":")
    message = b'{"chain": 0, "fromHeight": 1000000}'
    headers = f"host: {host}\r\ncontent-type: application/connect+json\r\ncontent-length: {len(message) + 5}\r\n\r\n"
    request = (
        f"POST /buttonwood.v1.Buttonwood/SubscribeCredits HTTP/1.1\r\n{headers}".encode()
        + struct.pack(">BI", 0, len(message))
        + message
    )
    connections = [
        socket.create_connection((host, int(port)), 5, (f"127.0.42.{index % 12 + 1}", 0))
        for index in range(SUBSCRIBER_COUNT)
    ]
    for connection in connections:
        connection.sendall(request)
    time.sleep(1)
    return connections


def submit_on_connection(connection: http.client.HTTPConnection, operation: Any) -> tuple[int, Any]:
    body = json.dumps(encode_operation(operation))
    connection.request("POST", "/buttonwood.v1.Buttonwood/Submit", body, {"content-type": "application/json"})
    reply = connection.getresponse()
    return reply.status, json.loads(reply.read())


def check_gateway(network: Deployment, load: WithdrawalLoad) -> list[str]:
    gateway, violations = network.get_node("gateway-1"), []
    earlier_client = http.client.HTTPConnection(gateway.public_address, timeout=21)
    earlier_client.connect()
    connections = open_subscriptions(gateway)
    if gateway.fetch_monitoring_page("/healthz")[0] != 200:
        violations.append("the gateway's /healthz gave no answer in 3 s")
    network.wait_for_leader("chain-1")[0].send_signal(signal.SIGTERM)
    operation, start_time = network.sign_random_withdrawal(1), time.monotonic()
    while (reply := submit_on_connection(earlier_client, operation))[0] != 200 and time.monotonic() - start_time < 12:
        time.sleep(0.1)
    if reply[0] != 200:
        violations.append(
            f"{time.monotonic() - start_time:.0f} s after a failover an earlier client got {reply[1]['message'][:150]}"
        )
    for connection in connections:
        connection.close()
    load.receipts.append((operation, network.submit_operation(operation)["receipt"]["encoded"], 0))
    return violations


def check_sequencer(network: Deployment) -> list[str]:
    earlier_count = len(network.list_node_exits())
    connections = open_subscriptions(network.wait_for_leader("chain-0")[0])
    failures = poll_until(lambda: network.list_node_exits()[earlier_count:], 25, 0.05)
    for connection in connections:
        connection.close()
    return [line[:350] for line in failures or []]


def test_many_subscribers(network: Deployment) -> Verdict:
    resource.setrlimit(resource.RLIMIT_NOFILE, (16_384, 16_384))
    network.generate(log_filter="warn,openraft=off", initial_balance=LARGE_BALANCE)
    network.pin_gateway("gateway-0")
    for index in range(3):
        network.start_host(f"host-{index}", ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"])
    network.initialize()
    network.wait_until_ready()
    has_warning = any("limit" in node.read_log() for node in network.list_nodes())
    load = WithdrawalLoad(network)
    violations = check_gateway(network, load) + check_sequencer(network)
    load.stop()
    violations += list_violations(network, load)
    for violation in violations:
        log(violation)
    details = f"with {len(load.receipts)} withdrawals and {'a' if has_warning else 'no'} warning at the start"
    return summarize_violations(violations, "answers and no node exit", details)


run_test(test_many_subscribers, Deployment)
