"""OPS-18: the clock of the machine that runs `deploy generate` sets checkpoint time for good.

`deploy generate` runs with a clock that is one day ahead (faketime). Every node has the correct clock.
With --control, that clock is one day behind.
"""

import json
import subprocess
import time

from harness import BINARY, IS_CONTROL, HarnessError, log, run_test

HOSTS = [f"127.0.0.{index}" for index in (11, 12, 13)]


def test_genesis_clock(network):
    def run_command(*arguments, prefix=()):
        result = subprocess.run(
            [*prefix, BINARY, "--json", *arguments], cwd=network.directory, capture_output=True, text=True
        )
        return result.returncode, [json.loads(line) for line in result.stdout.splitlines()]

    topology = "chain_count = 2\n" + "".join(
        f'[[hosts]]\nname = "host-{index}"\nzone = "zone-{index}"\naddress = "{address}"\nlisten_address = "{address}"\n'
        for index, address in enumerate(HOSTS)
    )
    (network.directory / "topology.toml").write_text(topology)
    exit_code, result = run_command(
        "deploy", "generate", "topology.toml", prefix=("faketime", "-f", "-1d" if IS_CONTROL else "+1d")
    )
    if exit_code != 0:
        raise HarnessError(f"`deploy generate` failed: {result}")
    for index in range(len(HOSTS)):
        arguments = [
            "host",
            "run",
            "--bundle",
            f"deployment/hosts/host-{index}",
            "--data-directory",
            f"data-{index}",
            "--log-directory",
            f"logs-{index}",
        ]
        network.processes[index] = subprocess.Popen(
            [BINARY, *arguments], cwd=network.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
    exit_code, result = run_command("deploy", "init")
    if exit_code != 0:
        raise HarnessError(f"`deploy init` failed: {result}")
    time.sleep(10)

    now_text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    log("set-time:", run_command("operator", "set-time", now_text, "--deployment", "deployment"))
    exit_code, lines = run_command("status", "--check", "--deployment", "deployment")
    if "checkpoint_time_ms" not in lines[0]:
        raise HarnessError(f"`status` failed: {lines}")
    log("problems:", lines[0]["problems"])
    lead_seconds = lines[0]["checkpoint_time_ms"] / 1000 - time.time()
    return abs(lead_seconds) > 10, (
        "expected checkpoint time within 10 s of the three correct aggregator clocks; "
        f"got {lead_seconds:+.0f} s, and `status --check` exit code {exit_code}"
    )


run_test(test_genesis_clock)
