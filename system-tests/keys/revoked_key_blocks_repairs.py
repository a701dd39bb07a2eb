"""OPS-7, OPS-9: after a dead host's checker key is revoked with --force, neither `deploy apply` nor a controller repairs that host.

With --control the key is not revoked.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import poll_until
from harness.workspace import describe_error

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 3\nrelayer_count = 3\ngateway_count = 3"
# The public key of test vector 1 of RFC 8032.
PUBLIC_KEY = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"


def test_revoked_key_blocks_repairs(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS, top_level=POOLS)
    network.command_timeout_seconds = 30
    dead_host = network.find_planned_host("checker-2")
    network.stop_host(dead_host)
    if not IS_CONTROL:
        network.run_checked(
            "operator", "rotate-key", "checker-2", "--public-key", PUBLIC_KEY, "--force", "--deployment", "deployment"
        )
    controller = network.start_logged_command("controller.log", "deploy", "controller")
    poll_until(lambda: controller.poll() is not None or "serving" in network.read_log("controller.log"), 30, 0.05)
    controller_code = controller.poll()
    controller.kill()
    controller.wait()
    log(network.read_log("controller.log"))
    pools = POOLS.replace("checker_count = 3", "checker_count = 2")
    network.write_topology([host for host in HOSTS if host != dead_host], top_level=pools)
    exit_code, result = network.run_command("deploy", "apply", "topology.toml")
    return (exit_code == 0 and controller_code is None), format_summary(
        "a running controller, and the removal of the dead host and its checker",
        f"controller exit code {controller_code}, `deploy apply` exit code {exit_code} ({describe_error(result)[:300]})",
    )


run_test(test_revoked_key_blocks_repairs, Deployment)
