"""REC-4, P5: a member whose link to the operator is slower than its log keeps `deploy backup --member-chain` from ever ending.

The member's chain sends 8,000 exits/s, and its replies to the backup are limited to 50 kB/s. `--pause` also stops its
replicas with SIGSTOP during the copy, and `--kill` kills them. `--control` does not limit the link.
"""

import signal
import subprocess
import sys
import time

import psutil

from harness.client import TOKEN
from harness.deployment import LARGE_BALANCE, Deployment
from harness.firewall import run_nft
from harness.hosts import ADDRESS_PREFIX
from harness.loads import ExitLoad
from harness.protocol import AUTOMATIC, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

BACKUP_GROUP_ID = 43000
MAX_SECONDS = 130


def test_slow_member_stalls_backup(network: Deployment) -> Verdict:
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    network.create(initial_balance=LARGE_BALANCE)
    chain, hosts = network.admit_member()
    outputs = [Output(chain, network.wallets[2].address, TOKEN, 10_000_000, AUTOMATIC)]
    network.submit_operation(network.sign_operation(network.wallets[0], 0, outputs))
    poll_until(lambda: network.get_balance(chain, 2), 20)
    load = ExitLoad(network, chain, 1, 8000)
    time.sleep(8)
    if not IS_CONTROL:
        run_nft(
            "add table inet test",
            "add chain inet test marks { type filter hook output priority 0; }",
            "add chain inet test limits { type filter hook input priority 0; }",
            f"add rule inet test marks ct state new meta skgid {BACKUP_GROUP_ID} ct mark set 1",
            f"add rule inet test limits ct mark 1 ct direction reply ip saddr {ADDRESS_PREFIX}11-{ADDRESS_PREFIX}13 "
            "limit rate over 50 kbytes/second drop",
        )
    arguments = f"--json deploy backup --output-directory backup --member-chain {chain} --timeout-seconds 10".split()
    backup = subprocess.Popen([network.binary, *arguments], cwd=network.directory, group=BACKUP_GROUP_ID)
    network.processes.append(backup)
    start = time.time()
    if "--pause" in sys.argv or "--kill" in sys.argv:
        time.sleep(3)
        for node in (node for host in hosts for node in psutil.Process(network.supervisors[host].pid).children()):
            node.suspend()
            network.processes += [node] if "--pause" in sys.argv else []
        network.stop_hosts(hosts if "--kill" in sys.argv else [], signal.SIGKILL)
    while not poll_until(lambda: backup.poll() is not None, 26) and time.time() - start < MAX_SECONDS:
        size = sum(path.stat().st_size for path in network.directory.glob(".backup.partial/**/*"))
        log(f"the partial backup has {size >> 20} MiB; the member has sent {load.exit_count} exits")
    load.is_running = False
    for node in network.processes[1:]:
        node.resume()
    del network.processes[1:]
    is_written = (network.directory / "backup").exists()
    return backup.poll() in (0, 8) and is_written, (
        f"expected a backup with exit code 0 or 8, got exit code {backup.poll()} after {time.time() - start:.0f} s; written: {is_written}"
    )


run_test(test_slow_member_stalls_backup, Deployment)
