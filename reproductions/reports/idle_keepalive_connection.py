"""A gateway keeps an idle HTTP/1.1 connection for longer than a load balancer's default of 60 s, so that the balancer closes it first.

Otherwise a request that crosses the gateway's FIN fails. With --control the connection carries a request every 10 s.
"""

import http.client
import select
import time

from checks import summarize_violations
from harness import IS_CONTROL, Cluster, run_test
from nginx_proxy import TRUSTED_PROXY_SETTINGS

BALANCER_IDLE_SECONDS = 60


def send_call(connection: http.client.HTTPConnection) -> http.client.HTTPResponse:
    headers = {"content-type": "application/json", "x-forwarded-for": "192.0.2.1"}
    connection.request("POST", "/buttonwood.v1.Buttonwood/GetCertificate", '{"chain": 0}', headers)
    reply = connection.getresponse()
    reply.read()
    return reply


def test_idle_connection() -> tuple[bool, str]:
    with Cluster(topology_tables=TRUSTED_PROXY_SETTINGS) as cluster:
        cluster.start()
        connection = http.client.HTTPConnection(cluster.gateway, timeout=10)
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


run_test(test_idle_connection)
