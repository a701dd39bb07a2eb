"""SEC-10: after `rotate-key operator` is killed between its two pushes, clients cannot open a TLS connection.

With --control `operator publish` runs before the client.
"""

import subprocess

from harness import BINARY, IS_CONTROL, Cluster, HarnessError, poll_until, run_test


def test_interrupted_rotation() -> tuple[bool, str]:
    with Cluster(2, "[settings.gateway]\nself_signed_tls = true\n") as cluster:
        cluster.start()
        directory = cluster.directory / "deployment/operator"
        arguments = [BINARY, "operator", "rotate-key", "operator", "--deployment", "deployment"]
        with subprocess.Popen(arguments, cwd=cluster.directory) as command:
            poll_until(lambda: any(directory.glob("retired-*.key")), 60, 0)
            command.kill()
        if not (directory / "next-operator.key").exists():
            raise HarnessError("the rotation has ended before it was killed")
        if IS_CONTROL:
            cluster.run_command("operator", "publish", "--deployment", "deployment")
        exit_code, output = cluster.run_command("status", "--deployment", "deployment", "--timeout-seconds", 5)
        return exit_code == 0, f"expected the network's status; got exit code {exit_code}: {output[:300]}"


run_test(test_interrupted_rotation)
