#!/usr/bin/env python3
"""Usage: uniform_trace.py DIRECTORY CHAIN_COUNT RATE DURATION_S. Writes a trace in which all chains are equally busy."""
import json, os, random, sys

directory, (chain_count, rate, duration_s) = sys.argv[1], map(int, sys.argv[2:])
WALLET_COUNT = 200
os.makedirs(directory, exist_ok=True)
json.dump({"chain_count": chain_count}, open(f"{directory}/trace.json", "w"))
open(f"{directory}/faults.csv", "w").write("time_ms,action,target,duration_ms,argument\n")
with open(f"{directory}/genesis.csv", "w") as file:
    print("chain,wallet,token,amount", file=file)
    for wallet in range(chain_count * WALLET_COUNT):
        print(wallet % chain_count, wallet, wallet % 7, 10**9, sep=",", file=file)
with open(f"{directory}/transfers.csv", "w") as file:
    print("time_ms,source_chain,sender,destination_chain,recipient,token,amount,claim_delay_ms", file=file)
    random.seed(1)
    for time_ms in sorted(random.randrange(duration_s * 1000) for _ in range(rate * duration_s)):
        source, destination = random.sample(range(chain_count), 2)
        sender, recipient = (chain + chain_count * random.randrange(WALLET_COUNT) for chain in (source, destination))
        print(time_ms, source, sender, destination, recipient, sender % 7, 1, "", sep=",", file=file)
