"""nginx in front of a network's gateways, set up as docs/gateway.md says. NGINX_EXECUTABLE defaults to `nginx`."""

import os
import socket
import subprocess
from contextlib import suppress

from harness.hosts import ADDRESS_PREFIX
from harness.network import Network
from harness.waiting import wait_until

PROXY_HOST, PROXY_PORT = f"{ADDRESS_PREFIX}9", 8080
TRUSTED_PROXY_SETTINGS = '[settings.gateway]\ntrusted_proxies = ["127.0.0.1"]\n'
HTTP_LOCATION = "proxy_pass http://gateways; proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;"


class NginxProxy:
    """Every directive has nginx's default, apart from those in `server_directives` and `location_directives`."""

    def __init__(self, network: Network, server_directives: str, location_directives: str) -> None:
        self.directory = network.directory / "nginx"
        self.directory.mkdir()
        self.address = f"{PROXY_HOST}:{PROXY_PORT}"
        self.url = f"http://{self.address}"
        servers = "".join(f"server {node.public_address};" for node in network.list_nodes("gateway"))
        paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "scgi", "uwsgi"))
        (self.directory / "nginx.conf").write_text(
            "daemon off; user root; pid nginx.pid; error_log error.log; events { worker_connections 4096; }\n"
            f"http {{ access_log access.log; {paths} upstream gateways {{ {servers} }}\n"
            f"server {{ listen {self.address}; {server_directives} location / {{ {location_directives} }} }} }}\n"
        )
        executable = os.environ.get("NGINX_EXECUTABLE", "nginx")
        self.process = subprocess.Popen([executable, "-p", self.directory, "-c", "nginx.conf", "-e", "error.log"])
        network.cleanups.append(self.stop)
        wait_until(self._is_listening, 10, f"nginx at {self.address}")

    def _is_listening(self) -> bool:
        with suppress(OSError), socket.create_connection((PROXY_HOST, PROXY_PORT)):
            return True
        return False

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()
