"""API-14, API-16: asking again for an unanswered chain must list all of its items.

Chains 0 and 1 each hold manual transfers to one wallet on chain 2. Chain 1 is paused with SIGSTOP while the
second page is read, so that page names it in unanswered_chains. As docs/api.md advises, the request is then
repeated with other_chain = 1. With --control, the repeated request leaves out its page_token.
"""

from harness import MANUAL, CallError, Cluster, HarnessError, Wallet, encode_withdrawal, run_main

TOKEN = (0, 0)
TRANSFER_COUNTS = {0: 150, 1: 120}


def check_promise(is_control):
    payer, recipient = Wallet("payer"), Wallet("recipient")
    with Cluster(3, [(chain, payer, TOKEN, 1000) for chain in TRANSFER_COUNTS]) as cluster:
        for chain, count in TRANSFER_COUNTS.items():
            withdrawal = encode_withdrawal([(2, recipient.address, TOKEN, 1, MANUAL)] * count)
            if (
                "receipt"
                not in cluster.submit_operations([payer.sign_operation(cluster.network_id, chain, withdrawal)])[0]
            ):
                raise HarnessError(f"the withdrawal on chain {chain} failed")
        request = {"chain": 2, "wallet": recipient.text, "role": "WALLET_ROLE_RECIPIENT"}
        request["pageToken"] = cluster.call_until_final("ListUnclaimedTransfers", **request)["nextPageToken"]
        replicas = [cluster.find_process(f"chain-1-replica-{index}") for index in range(3)]
        for replica in replicas:
            replica.suspend()
        second_page = cluster.call_until_final("ListUnclaimedTransfers", **request)
        for replica in replicas:
            replica.resume()
        if [entry["chain"] for entry in second_page.get("unansweredChains", [])] != [1]:
            raise HarnessError(f"the second page does not name chain 1: {second_page.get('unansweredChains')}")
        if is_control:
            del request["pageToken"]
        try:
            transfers = cluster.list_items("ListUnclaimedTransfers", "transfers", otherChain=1, **request)
        except CallError as error:
            if error.code != "INVALID_ARGUMENT":
                raise
            return True, "expected all transfers of chain 1 or a refusal of the token; got INVALID_ARGUMENT"
    expected_count = TRANSFER_COUNTS[1]
    summary = (
        f"expected the {expected_count} unclaimed transfers of chain 1; got {len(transfers)} and no next_page_token"
    )
    return len(transfers) == expected_count, summary


if __name__ == "__main__":
    run_main(check_promise)
