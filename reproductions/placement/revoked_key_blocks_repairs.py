"""OPS-7, OPS-9: after a dead host's checker key is revoked with --force, neither `deploy apply` nor a controller repairs that host.

With --control the key is not revoked.
"""

from cluster import get_error_message, log_message, run_scenario, wait_until

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 3\nrelayer_count = 3\ngateway_count = 3"
# The public key of test vector 1 of RFC 8032.
PUBLIC_KEY = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"


def check_repair(cluster, is_control):
    cluster.start_network(HOSTS, top_level=POOLS)
    dead_host = cluster.find_host("checker-2")
    cluster.stop_machine(dead_host)
    if not is_control:
        cluster.require_success(
            "operator", "rotate-key", "checker-2", "--public-key", PUBLIC_KEY, "--force", "--deployment", "deployment"
        )
    controller = cluster.start_command("controller.log", "deploy", "controller")
    wait_until(lambda: controller.poll() is not None or "serving" in cluster.read_log("controller.log"), 30)
    controller_code = controller.poll()
    controller.kill()
    controller.wait()
    log_message(cluster.read_log("controller.log"))
    pools = POOLS.replace("checker_count = 3", "checker_count = 2")
    cluster.write_topology([host for host in HOSTS if host != dead_host], top_level=pools)
    exit_code, result = cluster.run_command("deploy", "apply", "topology.toml")
    return (
        exit_code != 0 or controller_code is not None,
        "a running controller, and the removal of the dead host and its checker",
        f"controller exit code {controller_code}, `deploy apply` exit code {exit_code} ({get_error_message(result)[:300]})",
    )


run_scenario(check_repair)
