#!/usr/bin/env bash
# Pays ROW_COUNT rows on a devnet, and prints the wall and CPU seconds of an export, an audit and the catch-up of a
# wiped replica. It uses only the command line, so it also runs release 0.3.0. It needs Linux.
# Usage: run.sh EXECUTABLE EMPTY_DIRECTORY ROW_COUNT
set -euo pipefail
buttonwood=$(realpath "$1") row_count=$3
mkdir -p "$2" && cd "$2"
"$buttonwood" devnet up --chains 3 >/dev/null
trap '"$buttonwood" devnet down >/dev/null' EXIT
python3 -c "
import random
def draw_bech32m_address():
    digits, checksum = random.choices(range(32), k=32), 1
    for digit in [3, 3, 0, 2, 23, *digits, 0, 0, 0, 0, 0, 0]:
        top, checksum = checksum >> 25, (checksum & 0x1ffffff) << 5 ^ digit
        for bit, generator in enumerate([0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3]):
            checksum ^= generator * (top >> bit & 1)
    digits += [(checksum ^ 0x2bc830a3) >> shift & 31 for shift in range(25, -1, -5)]
    return 'bw1' + ''.join('qpzry9x8gf2tvdw0s3jn54khce6mua7l'[digit] for digit in digits)
print('destination,recipient,token,amount')
for index in range($row_count): print(f'{1 + index % 2},{draw_bech32m_address()},DEV0,1')" >payout.csv
"$buttonwood" transfer --key .devnet/wallets/alice.key --chain 0 --file payout.csv --name bulk >/dev/null 2>payout.log

find_process() { pgrep -f "$PWD/.devnet/nodes/$1"; }
read_node_ticks() { for id in $(find_process "${1:-}"); do cat "/proc/$id/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
TIMEFORMAT='%R s, CPU %U + %S'
start_ticks=$(read_node_ticks)
echo -n "export: " && { time "$buttonwood" export --all-chains --output-directory exports >/dev/null 2>export.log; } 2>&1
echo "  the nodes' CPU: $(($(read_node_ticks) - start_ticks))0 ms; $(du -sm exports | cut -f1) MiB"
for chain in 0 1; do
  echo -n "audit of chain $chain: " && { time "$buttonwood" audit exports/chain-$chain-*.export >/dev/null 2>audit.log; } 2>&1
done

replica=chain-0-replica-2
is_caught_up() { "$buttonwood" --json devnet status | grep -q "\"$replica\"[^}]*follower of replica"; }
process_id=$(find_process $replica/)
kill -STOP "$process_id" && rm -r .devnet/nodes/$replica/data && kill -KILL "$process_id"
start_ticks=$(read_node_ticks 'chain-0-replica-[01]')
echo -n "catch-up: " && { TIMEFORMAT='%R s' && time until is_caught_up; do sleep 0.1; done; } 2>&1
echo "  the chain's CPU: $(($(read_node_ticks chain-0-) - start_ticks))0 ms"
