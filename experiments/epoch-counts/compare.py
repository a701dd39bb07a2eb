#!/usr/bin/env python3
"""Runs one trace on several executables at once, and prints each role's counts for an epoch and for a second.

Usage: compare.py BENCH TRACE WORK_DIRECTORY NAME=EXECUTABLE[,VARIABLE=VALUE...]...
PROFILE=NAME also records that variant's call stacks, and DATA is where the nodes write. It needs root and perf.
"""
import collections, csv, glob, json, os, re, shutil, subprocess, sys, time

bench, trace, work_directory, *arguments = sys.argv[1:]
WARM_UP_S, WINDOW_S = int(os.environ.get("WARM_UP_S", 4)), int(os.environ.get("WINDOW_S", 20))
EVENTS = ["sched:sched_switch", "raw_syscalls:sys_enter", "syscalls:sys_enter_epoll_wait", "syscalls:sys_enter_writev"]
data_directory = os.environ.get("DATA", f"{work_directory}/data")
runs, (control_reader, control_writer) = {}, os.pipe()
for argument in arguments:
    name, rest = argument.split("=", 1)
    executable, *variables = rest.split(",")
    directory = f"{work_directory}/{name}"
    shutil.rmtree(directory, ignore_errors=True)
    command = [bench, "run", "--trace", trace, "--output-directory", directory, "--node-binary", executable, "--load-threads", "1", "--data-directory", f"{data_directory}/{name}"]
    os.makedirs(command[-1], exist_ok=True)
    if os.environ.get("PROFILE") == name:
        command = ["perf", "record", "-q", "-D", "-1", "--control", f"fd:{control_reader}", "-F", "1500", "--call-graph", "dwarf,24000", "-o", f"{work_directory}/profile.data", "-m", "8192", "--", *command]
    environment = os.environ | {"BUTTONWOOD_UNMEASURED_HOST": "1"} | dict(variable.split("=") for variable in variables)
    runs[name] = subprocess.Popen(command + os.environ.get("OPTIONS", "").split(), env=environment, pass_fds=[control_reader], stdout=open(f"{directory}.txt", "w"), stderr=subprocess.STDOUT)


def list_nodes(name):
    nodes = {}
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        try:
            command = open(path).read()
        except OSError:
            continue
        if f"{data_directory}/{name}/" in command and "node.toml" in command and (match := re.search(r"(chain-\d+|aggregator|checker|relayer|gateway)", command)):
            nodes[int(path.split("/")[2])] = match[1]
    return nodes


def read_counters(pid):
    written_bytes = int(re.search(r"\nwrite_bytes: (\d+)", open(f"/proc/{pid}/io").read())[1])
    return time.clock_gettime((~pid << 3) | 2) * 1e6, written_bytes


started_at = {}
while len(started_at) < len(runs):
    for name, run in runs.items():
        assert run.poll() is None, f"{name} has ended"
        if "replaying the trace" in open(f"{work_directory}/{name}.txt").read():
            started_at.setdefault(name, time.time())
    time.sleep(0.1)
time.sleep(WARM_UP_S)
nodes = {name: list_nodes(name) for name in runs}
pids = [pid for group in nodes.values() for pid in group]
join_pids = lambda group: ",".join(map(str, group))
os.write(control_writer, b"enable\n")
window_start = time.time()
before = {pid: read_counters(pid) for pid in pids}
time.sleep(WINDOW_S)
counts = {pid: [after - earlier for after, earlier in zip(read_counters(pid), before[pid])] for pid in pids}
os.write(control_writer, b"disable\n")
roles = {}
for name, group in nodes.items():
    members = collections.defaultdict(list)
    for pid in sorted(group, key=lambda pid: -counts[pid][0]):
        members[group[pid]].append(pid)
    for owner, owned in members.items():
        for rank, pid in enumerate(owned):
            is_chain = owner.startswith("chain")
            parity = [" even", " odd"][int(owner[-1]) % 2] if is_chain and "ODD" in os.environ else ""
            roles[pid] = name, ("followers" if rank else "leader") + parity if is_chain else owner + (" followers" if owner == "aggregator" and rank else "")
json.dump(roles, open(f"{work_directory}/roles.json", "w"))
by_role = collections.defaultdict(list)
for pid, role in roles.items():
    by_role[role].append(pid)
# Counting slows the system calls, so it has a window of its own.
COUNT_S = 6
subprocess.run(["perf", "record", "-q", "-c", "1", "-m", "1024", "-e", ",".join(EVENTS), "-C", ",".join(map(str, os.sched_getaffinity(0))), "-o", f"{work_directory}/counts.data", "--", "sleep", str(COUNT_S)])
events = collections.Counter()
for line in subprocess.run(["perf", "script", "-F", "pid,event", "-i", f"{work_directory}/counts.data"], capture_output=True, text=True).stdout.splitlines():
    pid, event = line.split()
    events[roles.get(int(pid)), event.rstrip(":")] += 1
for process in runs.values():
    process.wait()
for name, run in runs.items():
    rows = [row for row in csv.DictReader(open(f"{work_directory}/{name}/epochs.csv")) if row["certified_at_ms"]]
    report = json.load(open(f"{work_directory}/{name}/report.json"))
    start_ms = (window_start - started_at[name]) * 1000
    parities = [int(row["chain"]) % 2 for row in rows if 0 <= float(row["certified_at_ms"]) - start_ms < WINDOW_S * 1000]
    rates = {"even": parities.count(0) / WINDOW_S, "odd": parities.count(1) / WINDOW_S}
    print(f"{name}: exit code {run.returncode}, epochs/s {rates}, latency {report['latency']['overall']}")
    print(f"{'for an epoch':22}" + "".join(f"{title:>9}" for title in ["µs", "bytes", "switches", "calls", "waits", "sends", "ms/s"]))
    total = [0] * (3 + len(EVENTS))
    for role in sorted(role for role in by_role if role[0] == name):
        rate = rates.get(role[1].split()[-1], sum(rates.values()))
        cpu_us, written_bytes = (sum(counts[pid][column] for pid in by_role[role]) / WINDOW_S for column in (0, 1))
        row = [cpu_us / rate, written_bytes / rate, *(events[role, event] / COUNT_S / rate for event in EVENTS), cpu_us / 1000]
        total = [sum(pair) for pair in zip(total, row)]
        print(f"{role[1]:22}" + "".join(f"{value:9.1f}" for value in row))
    print(f"{'all':22}" + "".join(f"{value:9.1f}" for value in total))
