"""UPG-1 to UPG-5: upgrades a loaded network by the steps of CHANGELOG.md, and checks what the earlier release left.

--from VERSION          the earlier release; `all` starts with 0.1.0, and goes through each later one
--dead-host WHEN        host-2 dies `before` step 1, or `during` the stop; `returns` starts it late on its old disk
--kill                  stops the hosts with SIGKILL
--kill-first-start      kills the hosts throughout their first start, and each chain replica in its first flush
--activate              runs `operator upgrade-chains` before the interrupted payout resumes
--object-store          old history moves to an object store, and `deploy apply` is run after the upgrade; from 0.2.0 on
--rotate                the earlier release rotates the aggregator's, a chain's and the operator's key
--control               restarts the current release instead of upgrading
"""

import argparse
import csv
import shutil
import signal
import subprocess
import threading
import time
from functools import partial

from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.node import Node
from harness.object_store_mock import ObjectStoreMock
from harness.protocol import MANUAL, Output
from harness.recorded_load import RecordedLoad, get_receipt_identity
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until, wait_until
from harness.workspace import get_binary, get_released_binary

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "a53b9efc"]
parser = argparse.ArgumentParser()
parser.add_argument("--from", dest="release", default="0.2.0", choices=[*RELEASES, "all"])
parser.add_argument("--dead-host", choices=["before", "during", "returns"])
for flag in ("--kill", "--kill-first-start", "--activate", "--object-store", "--rotate", "--control", "--keep"):
    parser.add_argument(flag, action="store_true")
OPTIONS = parser.parse_args()
CHAIN_COUNT = 3
ROW_COUNTS = {"finished": 250, "half": 30_000}
PAYER_INDEXES = {"finished": 4, "half": 5}
RECIPIENT_INDEXES = {"finished": 6, "half": 7}
FREQUENT_FLUSHES = "[settings.chain.replication]\nflush_interval_bytes = 262144\nmin_flush_interval_ms = 0\n"
EARLY_OFFLOADS = "".join(
    f"[settings.{role}.replication]\nflush_interval_bytes = 65536\nmin_flush_interval_ms = 500\n"
    "offload_delay_ms = 1000\nmin_segment_bytes = 4096\n"
    for role in ("aggregator", "chain")
)


def build_payout_arguments(name):
    key_file = f"wallet-{PAYER_INDEXES[name]}.key"
    return [
        "transfer",
        "--deployment",
        "deployment",
        "--key",
        key_file,
        "--chain",
        "0",
        "--file",
        f"{name}.csv",
        "--name",
        name,
    ]


def get_paid_amount(network: Deployment, name):
    return sum(network.get_balance(chain, RECIPIENT_INDEXES[name]) - INITIAL_BALANCE for chain in range(CHAIN_COUNT))


def rotate_key(network: Deployment, holder):
    public_key = network.add_key(holder)
    for name in network.hosts:
        network.copy_bundle(name)
    network.run_operator("rotate-key", holder, "--public-key", public_key)


def back_up_replicas(network: Deployment):
    groups = ["aggregator", *(f"chain-{chain}" for chain in range(CHAIN_COUNT))]
    for group in groups:
        config_file = next(network.get_host_path("host-0", "bundle").glob(f"nodes/{group}-*/node.toml"))
        network.run_checked("backup", "--config", config_file, "--output-file", f"{group}.backup")


def restore_replicas(network: Deployment):
    network.stop_hosts(signal_number=signal.SIGKILL)
    public_key = network.add_key("aggregator")
    for name in network.hosts:
        network.delete_data(name)
        network.copy_bundle(name)
        for backup in network.directory.glob("*.backup"):
            config_file = next(network.get_host_path(name, "bundle").glob(f"nodes/{backup.stem}-*/node.toml"))
            state_directory = network.get_host_path(name, "data") / config_file.parent.name
            network.run_checked("restore", backup, "--config", config_file, "--state-directory", state_directory)
        network.start_host(name)
    network.run_operator("accept-loss", "--public-key", public_key)
    network.run_checked("deploy", "wait")


def has_object(store: ObjectStoreMock, group):
    return any(f"/{group}/" in path for path in list(store.objects))


def kill_in_first_flush(node: Node, killed_nodes):
    """Kills `node`, which has not started yet, as soon as it creates a table file."""
    directory = node.data_directory

    def list_tables():
        return set(directory.glob("state/generation-*/tables/tables/*"))

    def wait_and_kill(old_tables):
        if poll_until(lambda: list_tables() - old_tables, 150, 0.002):
            node.send_signal(signal.SIGKILL)
            killed_nodes.append(node)

    threading.Thread(target=wait_and_kill, args=[list_tables()], daemon=True).start()


def kill_throughout_first_start(network: Deployment):
    """The delays double from 20 ms, which is before a replica opens its files, to 2.6 s."""
    for exponent in range(8):
        for name in network.hosts:
            network.start_host(name)
        time.sleep(0.02 * 2**exponent)
        for name in network.hosts:
            network.kill_host(name)


def test_upgrade(network: Deployment) -> Verdict:
    violations, current_binary = [], get_binary()

    def check(description, holds, detail=""):
        log("ok" if holds else "VIOLATION", description, "" if holds else str(detail)[:900])
        violations.extend([] if holds else [description])

    def check_command(*arguments, exit_codes=(0,), **options):
        exit_code, result = network.run_command(*arguments, **options)
        release = "earlier" if options.get("binary") else "current"
        check(f"{release} `{' '.join(map(str, arguments))[:130]}`", exit_code in exit_codes, (exit_code, result))
        return result

    versions = RELEASES if OPTIONS.release == "all" else [OPTIONS.release]
    old_binaries = [current_binary if IS_CONTROL else get_released_binary(version) for version in versions]
    network.binary = old_binary = old_binaries[0]
    has_network_backup = OPTIONS.release != "0.1.0" or IS_CONTROL
    settings, store = FREQUENT_FLUSHES * OPTIONS.kill_first_start, ObjectStoreMock()
    if OPTIONS.object_store:
        settings = EARLY_OFFLOADS + store.build_topology_table(network.directory, CHAIN_COUNT)
        network.has_controller = True
    network.create(chain_count=CHAIN_COUNT, settings=settings)
    target, identity = ("--deployment", "deployment"), ("--network", network.network_id)
    load = RecordedLoad(network)
    for name, row_count in ROW_COUNTS.items():
        recipient = network.wallets[RECIPIENT_INDEXES[name]].address
        rows = "".join(f"{row % CHAIN_COUNT},{recipient},GOLD,{1 + row % 7}\n" for row in range(row_count))
        (network.directory / f"{name}.csv").write_text("destination,recipient,token,amount\n" + rows)
    totals = {name: sum(1 + row % 7 for row in range(row_count)) for name, row_count in ROW_COUNTS.items()}
    network.run_checked(*build_payout_arguments("finished"))
    manual_recipient = "bw1" + network.wallets[4].address[3:]
    manual = network.sign_operation(network.wallets[4], 1, [Output(2, manual_recipient, TOKEN, 77, MANUAL)])
    manual_receipt = network.submit_operation(manual)
    status_arguments = ("transfer-status", *target, "--chain", 1, "--sender", manual.sender, "--id", manual.transfer_id)
    position = network.run_checked(*status_arguments)["outputs"][0]["position"]
    network.run_checked("claim-proof", *target, "--source", 1, "--position", position, "--output-file", "proof.hex")
    transfer_arguments = ("transfer", *target, "--key", "wallet-4.key", "--chain", 2, "--destination", 1)
    transfer_arguments += ("--to", manual.sender, "--token", TOKEN, "--amount", 9, "--id", "ab" * 16)
    network.run_checked(*transfer_arguments)
    if OPTIONS.rotate:
        rotate_key(network, "aggregator")
        rotate_key(network, "chain-1")
        network.run_operator("rotate-key", "operator")
    time.sleep(5)
    (network.directory / "state").mkdir()
    network.run_checked("export", *target, "--all-chains", "--state", "state", "--output-directory", "day-1")
    network.run_checked("reconcile", "day-1", "--state", "state", *identity)
    export_heights = {}
    for chain in range(CHAIN_COUNT):
        options = ("--chain", chain, "--output-file", f"old-{chain}.export")
        export_heights[chain] = network.run_checked("certificate", *target, "--chain", chain)["height"]
        network.run_checked("export", *target, *options, "--to-height", export_heights[chain])
    history_arguments = ("history", *target, "--chain", 1, network.wallets[0].address, "--oldest-first", "--limit", 20)
    page_token = network.run_checked(*history_arguments)["next_page_token"]
    second_page = network.run_checked(*history_arguments, "--page-token", page_token)
    witness = network.run_checked("witness", *target, "--chain", 1, "--height", 5)
    for old_binary in old_binaries[1:]:
        network.run_checked("deploy", "wait")
        network.binary = old_binary
        network.restart_hosts()

    for group in ("aggregator", "chain-0", "chain-1", "chain-2") if OPTIONS.object_store else ():
        wait_until(partial(has_object, store, group), 120, f"an object of {group}")
    if OPTIONS.dead_host == "before":
        network.stop_hosts(["host-2"], signal.SIGKILL)
        time.sleep(3)
        network.replace_host("host-2", "host-3", 4)
        network.copy_bundle("host-3")
        network.start_host("host-3")
    network.run_checked("deploy", "wait")
    backup_time = time.time()
    if has_network_backup:
        network.run_checked("deploy", "backup", "--output-directory", "old-backup")
    else:
        back_up_replicas(network)
    shutil.copytree(network.deployment, network.directory / "deployment-copy")
    if OPTIONS.dead_host in ("during", "returns"):
        network.stop_hosts(["host-2"], signal.SIGKILL)
        time.sleep(3)
    payout = subprocess.Popen(
        [old_binary, *build_payout_arguments("half")],
        cwd=network.directory,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    network.processes.append(payout)
    poll_until(lambda: network.get_balance(0, PAYER_INDEXES["half"]) < INITIAL_BALANCE - 500, 60, 0.005)
    payout.kill()
    network.stop_hosts(signal_number=signal.SIGKILL if OPTIONS.kill else signal.SIGTERM)
    network.binary = current_binary
    chain_replicas, killed_nodes = network.list_nodes("chain-"), []
    if OPTIONS.kill_first_start:
        for node in chain_replicas:
            kill_in_first_flush(node, killed_nodes)
        kill_throughout_first_start(network)
    for name in network.hosts:
        if name != "host-2" or not OPTIONS.dead_host:
            network.start_host(name)
    if OPTIONS.dead_host == "during":
        time.sleep(3)
        network.replace_host("host-2", "host-3", 4)
        network.copy_bundle("host-3")
        network.start_host("host-3")
    elif OPTIONS.dead_host == "returns":
        network.binary = old_binary
        network.start_host("host-2")
        time.sleep(8)
        network.binary = current_binary
        network.restart_hosts(["host-2"])
    if OPTIONS.kill_first_start:
        wait_until(lambda: len(killed_nodes) == len(chain_replicas), 120, "each chain replica's first flush")
    check_command("deploy", "wait")
    check_command("operator", "publish", *target)
    if OPTIONS.object_store:
        check_command("deploy", "apply", "topology.toml")
    check_command(
        "deploy",
        "backup",
        "--output-directory",
        "new-backup",
        *(["--base-directory", "old-backup"] * has_network_backup),
    )
    debited = INITIAL_BALANCE - network.get_balance(0, PAYER_INDEXES["half"])
    log(f"the interrupted payout has debited {debited} of {totals['half']}")

    # The current release's own tokens are longer.
    pages = [check_command(*history_arguments, "--page-token", page_token), second_page]
    names = second_page["entries"][0].keys() - {"page_token"}
    entries = [[{name: entry.get(name) for name in names} for entry in page["entries"]] for page in pages]
    check("the page of an earlier token", entries[0] and entries[0] == entries[1])
    check("an earlier witness", check_command("witness", *target, "--chain", 1, "--height", 5) == witness)
    check(
        "an earlier receipt",
        get_receipt_identity(network.submit_operation(manual)) == get_receipt_identity(manual_receipt),
    )
    for chain, height in export_heights.items():
        for binary in (None, old_binary):
            options = ("--chain", chain, "--to-height", height, "--output-file", "new.export")
            check_command("export", *target, *options, binary=binary)
            exports = [(network.directory / name).read_bytes() for name in (f"old-{chain}.export", "new.export")]
            check(f"the {len(exports[0])} bytes of chain {chain}'s export", exports[0] == exports[1])
    for binary in (None, old_binary):
        check_command("claim", *target, "proof.hex", binary=binary)
        check_command(*transfer_arguments, binary=binary)
        check_command(*status_arguments, binary=binary)
        check_command("status", *target, binary=binary)
        check_command("find-wallet", *target, manual.sender, binary=binary)
        check_command(*build_payout_arguments("finished"), binary=binary)
    balances = [network.get_balance(chain, 4) - INITIAL_BALANCE for chain in (1, 2)]
    check("one claim and one transfer", balances == [9 - 77, 77 - 9], balances)
    if OPTIONS.activate:
        check_command("operator", "upgrade-chains", "--all", *target)
        check_command(*build_payout_arguments("finished"))
        check_command(*transfer_arguments)
        check_command(*transfer_arguments[:-1], "cd" * 16, "--reference", "INV-1", "--returnable")
    check_command(*build_payout_arguments("finished")[:-1], "other", exit_codes=(7,))
    log("dry run:", check_command(*build_payout_arguments("half"), "--dry-run"))
    check_command(*build_payout_arguments("half"))
    if not OPTIONS.activate:
        check_command(*build_payout_arguments("half"), binary=old_binary)
    with (network.directory / "half.half.results.csv").open(encoding="utf-8-sig") as results_file:
        statuses = {row["status"] for row in csv.DictReader(results_file)}
    check("the results file", statuses == {"settled"}, statuses)
    paid = {name: get_paid_amount(network, name) for name in ROW_COUNTS}
    check("each payout pays once", paid == totals, (paid, totals))
    check("the load's record", not (found := load.check_record()), found)
    check_command("reconcile", "day-1", *identity)
    check_command("export", *target, "--all-chains", "--state", "state", "--output-directory", "day-2")
    check_command("reconcile", "day-2", "--state", "state", *identity)
    check_command("reconcile", "day-1", "day-2", *identity)
    if not OPTIONS.activate:
        check_command("reconcile", "day-1", "day-2", *identity, binary=old_binary)
    check_command("deploy", "verify-backup", "new-backup", *target)

    if has_network_backup:
        check_command("deploy", "verify-backup", "old-backup", *target)
        network.recover_network("old-backup", network.hosts)
    else:
        restore_replicas(network)
    found = load.check_record(voided_interval=(backup_time - 0.5, time.time()))
    check("the load's record after a recovery from the earlier release's backup", not found, found)
    check_command("claim", *target, "proof.hex")
    check_command(*build_payout_arguments("finished"))
    # The cut is before this payout. On an upgraded chain it starts again only 6 minutes after the recovery.
    check_command(*build_payout_arguments("half"), exit_codes=(4,) if OPTIONS.activate else (0,))
    totals["half"] *= not OPTIONS.activate
    paid = {name: get_paid_amount(network, name) for name in ROW_COUNTS}
    check("each payout pays once after the recovery", paid == totals, (paid, totals))
    check("the supply after the recovery", (result := network.reconcile_supply())[0] == 0, result)
    check("no crash", not network.list_crashes(), network.list_crashes()[:5])
    return not violations, f"expected everything of the earlier release to work; got {violations or 'that'}"


run_test(test_upgrade, Deployment)
