"""nginx in front of a cluster's gateways, set up as docs/gateway.md says. NGINX_EXECUTABLE defaults to `nginx`."""

import os
import socket
import subprocess
from contextlib import suppress

from harness import Cluster, wait_until

TRUSTED_PROXY_SETTINGS = '[settings.gateway]\ntrusted_proxies = ["127.0.0.1"]\n'
HTTP_LOCATION = "proxy_pass http://gateways; proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;"


class NginxProxy:
    """Every directive has nginx's default, apart from those in `server_directives` and `location_directives`."""

    def __init__(self, cluster: Cluster, server_directives: str, location_directives: str) -> None:
        self.directory = cluster.directory / "nginx"
        self.directory.mkdir()
        port = int(cluster.gateway.split(":")[1]) + 140
        self.address = f"127.0.41.9:{port}"
        self.url = f"http://{self.address}"
        servers = "".join(
            f"server {node.public_address};" for name, node in cluster.nodes.items() if name.startswith("gateway")
        )
        paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "scgi", "uwsgi"))
        (self.directory / "nginx.conf").write_text(
            "daemon off; user root; pid nginx.pid; error_log error.log; events { worker_connections 4096; }\n"
            f"http {{ access_log access.log; {paths} upstream gateways {{ {servers} }}\n"
            f"server {{ listen {self.address}; {server_directives} location / {{ {location_directives} }} }} }}\n"
        )
        executable = os.environ.get("NGINX_EXECUTABLE", "nginx")
        self.process = subprocess.Popen([executable, "-p", self.directory, "-c", "nginx.conf", "-e", "error.log"])
        cluster.cleanups.append(self.stop)
        wait_until(lambda: self._is_listening(port), 10, f"nginx at {self.address}")

    def _is_listening(self, port: int) -> bool:
        with suppress(OSError), socket.create_connection(("127.0.41.9", port)):
            return True
        return False

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()
