#!/usr/bin/env python3
"""Prints the call tree of one role from the profile of compare.py, in µs for an epoch.

Usage: profile.py WORK_DIRECTORY EPOCH_COUNT ROLE MIN_US [self | callers REGEX]
"""
import collections, json, os, re, subprocess, sys

directory, epoch_count, role, min_us, *mode = sys.argv[1:]
text_path = f"{directory}/profile.txt"
if not os.path.exists(text_path) or os.path.getmtime(text_path) < os.path.getmtime(f"{directory}/profile.data"):
    subprocess.run(["perf", "script", "-i", f"{directory}/profile.data", "-F", "comm,pid,ip,sym", "--no-inline"], stdout=open(text_path, "w"), stderr=subprocess.DEVNULL)
roles, unit_us = json.load(open(f"{directory}/roles.json")), 1e6 / 1500 / float(epoch_count)
PLUMBING = re.compile(r"^(_start|__libc_start|main$|std::(rt|sys::backtrace|thread|panic)|core::ops::function|buttonwood::main|clone3|__clone3|start_thread|\[unknown\]|tokio::runtime::(context|runtime|task::(harness|raw|core)|scheduler::\w+::(Context::(enter|run)|CoreGuard|CurrentThread::block_on|worker::(run|Context::run)))|<(futures_util|core::(future|pin)|tokio::time::timeout|tracing::instrument|openraft_rt)|futures_util::)")


def shorten(symbol):
    return re.sub(r"buttonwood_|::\{\{closure\}\}|alloc::\w+::|core::ops::\w+::|::h[0-9a-f]{16}", "", symbol)[:110]


def build_node():
    return [0, collections.defaultdict(build_node)]


root = build_node()
for block in open(text_path).read().split("\n\n"):
    header, *lines = block.strip("\n").split("\n")
    if not header or not re.fullmatch(role, roles.get(header.split()[-1], ["", ""])[1]):
        continue
    frames = [(line.split(None, 1) + [""])[:2] for line in lines if "ffffffffffffffff" not in line]
    kernel = [symbol for address, symbol in frames if address.startswith("ffff") and len(address) == 16]
    stack = [shorten(symbol) for address, symbol in frames[len(kernel):] if not PLUMBING.match(symbol)][::-1]
    if kernel:
        stack.append("K " + next((symbol for symbol in kernel[::-1] if not re.match("entry_|do_syscall|x64_sys_call|ret_from", symbol)), kernel[0]))
    if mode == ["self"]:
        stack = stack[-1:]
    elif mode:
        index = next((index for index, symbol in enumerate(stack) if re.search(mode[1], symbol)), None)
        if index is None:
            continue
        stack = stack[index::-1][:5]
    node = root
    node[0] += unit_us
    for symbol in stack:
        node = node[1][symbol]
        node[0] += unit_us


def print_node(name, node, depth):
    # A frame that only passes its time to one callee shares that one's line.
    while depth and (child := next((item for item in node[1].items() if item[1][0] > 0.92 * node[0]), None)):
        name, node = f"{name.split(' > ')[0]} > {child[0]}", child[1]
    print(f"{' ' * depth}{node[0]:.0f} {name}")
    for child in sorted(node[1].items(), key=lambda item: -item[1][0]):
        if child[1][0] >= float(min_us):
            print_node(*child, depth + 1)


print_node(role, root, 0)
