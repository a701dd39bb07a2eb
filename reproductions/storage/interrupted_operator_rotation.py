"""SEC-10: after `rotate-key operator` is interrupted between its two pushes, clients cannot open a TLS connection.

With --control `operator publish` runs before the client.
"""

import json

from harness import IS_CONTROL, Cluster, HarnessError, run_test


def test_interrupted_rotation() -> tuple[bool, str]:
    with Cluster(2, "[settings.gateway]\nself_signed_tls = true\n") as cluster:
        cluster.start()
        exit_code, output = cluster.run_command("operator", "registry", "--deployment", "deployment")
        if exit_code:
            raise HarnessError(f"`operator registry` exited with {exit_code}: {output}")
        # The command fails when it writes this file, which follows its first push.
        blocked_path = cluster.directory / f"deployment/operator/retired-{json.loads(output)['operator_key']}.key"
        blocked_path.mkdir()
        _, output = cluster.run_command("operator", "rotate-key", "operator", "--deployment", "deployment")
        if blocked_path.name not in output:
            raise HarnessError(f"expected the rotation to fail at {blocked_path.name}; got {output}")
        blocked_path.rmdir()
        if IS_CONTROL:
            cluster.run_command("operator", "publish", "--deployment", "deployment")
        exit_code, output = cluster.run_command("status", "--deployment", "deployment", "--timeout-seconds", 30)
        return exit_code == 0, f"expected the network's status; got exit code {exit_code}: {output[:300]}"


run_test(test_interrupted_rotation)
