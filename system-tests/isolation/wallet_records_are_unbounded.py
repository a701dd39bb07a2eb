"""H128: a wallet with one base unit cannot make its chain keep any number of records.

The wallet sets RECORD_COUNT records, and then spends its unit. With --control it holds nothing from the start.
"""

import os

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.protocol import Operation, Output, Record, SetRecord, Wallet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary

RECORD_COUNT, VALUE_BYTES, MAX_READ_KEYS = 1_024, 128, 16


def test_record_bound(network: Deployment) -> Verdict:
    wallet = Wallet(os.urandom(32))
    network.create(2, extra_allocations=[] if IS_CONTROL else [f"0,{wallet.address},{TOKEN},1"])
    keys = [os.urandom(16) for _ in range(RECORD_COUNT)]

    def sign_record(key: bytes) -> Operation:
        record = Record(os.urandom(16), os.urandom(VALUE_BYTES))
        return network.sign_operation(wallet, 0, [], setting=SetRecord(TOKEN, key, None, record))

    results = network.submit_batch([sign_record(key) for key in keys])
    if not IS_CONTROL:
        result = network.submit_operation(network.sign_operation(wallet, 0, [Output(1, wallet.address, TOKEN, 1)]))
        if "receipt" not in result:
            raise HarnessError(f"the withdrawal of the wallet's balance failed: {result}")
    kept_count = 0
    for index in range(0, RECORD_COUNT, MAX_READ_KEYS):
        page = [key.hex() for key in keys[index : index + MAX_READ_KEYS]]
        response = network.call_checked("GetRecords", {"chain": 0, "wallet": wallet.address, "keys": page})
        kept_count += sum("record" in result for result in response["results"])
    error_codes = {result["error"]["code"] for result in results if "error" in result}
    actual = f"{kept_count} records of an empty wallet, and the errors {sorted(error_codes)}"
    return kept_count < RECORD_COUNT, format_summary(f"fewer than {RECORD_COUNT} records", actual)


run_test(test_record_bound, Deployment)
