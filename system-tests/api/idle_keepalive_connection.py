"""A gateway keeps an idle HTTP/1.1 connection for longer than a load balancer's default of 60 s, so that the balancer closes it first.

Otherwise a request that crosses the gateway's FIN fails. With --control the connection carries a request every 10 s.
"""

import http.client
import select
import time

from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.nginx_proxy import TRUSTED_PROXY_SETTINGS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, summarize_violations

BALANCER_IDLE_SECONDS = 60


def send_call(connection: http.client.HTTPConnection) -> http.client.HTTPResponse:
    headers = {"content-type": "application/json", "x-forwarded-for": "192.0.2.1"}
    connection.request("POST", "/buttonwood.v1.Buttonwood/GetCertificate", '{"chain": 0}', headers)
    reply = connection.getresponse()
    reply.read()
    return reply


def test_idle_connection(network: Deployment) -> Verdict:
    network.generate(settings=TRUSTED_PROXY_SETTINGS, initial_balance=LARGE_BALANCE, log_filter=INFO_LOG_FILTER)
    network.pin_gateway("gateway-0")
    network.start(is_supervised=False)
    network.wait_until_ready()
    connection = http.client.HTTPConnection(network.get_node("gateway-0").public_address, timeout=10)
    keepalive_header = send_call(connection).getheader("keep-alive")
    start_time, violations = time.monotonic(), []
    while time.monotonic() - start_time < BALANCER_IDLE_SECONDS + 5:
        if select.select([connection.sock], [], [], 10)[0]:
            violations.append(f"the gateway closed it after {time.monotonic() - start_time:.1f} s")
            break
        if IS_CONTROL:
            send_call(connection)
    return summarize_violations(
        violations,
        f"an open connection after {BALANCER_IDLE_SECONDS} s",
        f"with Keep-Alive header {keepalive_header}",
    )


run_test(test_idle_connection, Deployment)
