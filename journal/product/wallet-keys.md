# P-256, Ethereum and threshold wallets

A wallet was one Ed25519 seed in a file. Most hardware modules have P-256 and secp256k1 but no Ed25519, and a bank needs a second approver.
[The manual](../../docs/wallet-keys.md) and [the protocol](../../docs/protocol.md#wallet-keys) have the result.

## Decisions

The alternatives were rejected by argument. Only the chosen design was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| An Ethereum signature's form | The 64 bytes of ERC-2098. A low `s` leaves its top bit free for the parity, so every holder's signature has one size. | 65 bytes: a third signature type in every decoder |
| What Ethereum signs | Typed data with every field, one type for each action | Adding the content hash. It would make the mapping injective by construction, but a signer would then need Borsh besides its Ethereum library. A test changes each field instead, and the Rust mapping destructures every struct. |
| Where a row keeps the key | In the operation's escape, with one flag column | The three columns and the second byte range that the row format had reserved. Each column is decoded for every Ed25519 row too. |
| Converting DER and a high `s` | The tools list each reading of the bytes, and keep the one that verifies. That also finds the holder, and the parity that an HSM does not give. | An option that names the format and the holder. A wrong choice would show only at the chain. |
| A signer command's input | Four files in a directory | Standard input. `pkcs11-tool` reads a missing PIN from it, so the message would count as a wrong PIN. |
| A prepared file | Only the encoded message, its digest and its signatures | JSON with readable fields, which could differ from the signed bytes |
| The salt of a payout's invoices | A random value in the wallet file | The secret seed, which an external wallet lacks; a signature, which ECDSA does not repeat; the address, with which anyone could confirm a guessed invoice |
| The claim policy | Also signed by any key | Ed25519 only: a threshold wallet as the token authority could never change it |

## What Ed25519 traffic pays

The release build of `a53b9efc` ran beside the same commit with only the protocol's and the chain's change (`6690be16`), at the same time, each network on one core of a busy 32-core
AMD EPYC machine, with the data on tmpfs. The cores were swapped after each pair. The trace was `automatic-rate --scale 0.01 --rate 8000 --duration-s 25 --seed 5`: 3 chains and 200,758 transfers.

| Pairs | Nodes' CPU for a transfer | After, against before | Standard error | Extreme pairs |
|---|---|---|---|---|
| 32 | 82 to 95 µs | mean -0.2%, median -0.7% | 0.9% | -10.1%, +10.7% |

So the cost is below 1.6% with 95% confidence. The first 8 pairs gave +0.9% ± 1.7%, which decided nothing, and the machine has no instruction counter.
At this rate much of the CPU is for each epoch, so a saturated chain's share could be larger; that was not measured.

## Budgets

`cargo run --release -p buttonwood-protocol --example measure_wallet_signatures` gave these times on that machine. The unit of cost is the 15 µs that a sequencer estimates for an Ed25519 operation.

| Signature | µs | Cost |
|---|---|---|
| Ed25519 in a batch, with AVX-512 IFMA | 2.2 | 1 |
| Ed25519 alone, as a holder's is | 28 | 4 |
| P-256 | 209 | 16 |
| Ethereum | 93 | 8 |
| Ethereum, with 100 outputs | 344 | 46 |

So a core verifies about 4,800 P-256 or 10,700 Ethereum operations a second. Those are the pure-Rust `p256` and `k256`; no faster library was tried.

The first version charged a call for its invalid signatures when the call ended, as before. A call holds 10,000 operations, which bounded that debt for Ed25519.
With 16 P-256 holders, one operation costs 256 times as much, so a client with a full allowance could have had seconds of verification for one admission.
The intake also took at most 32,768 in advance, and let the call's later jobs pass for free. A call now takes a new turn, and is charged, after each 10,000 of signature cost.
A call of Ed25519 wallets never reaches a second turn.

## What a final error means

`INVALID_SIGNATURE` is final for its bytes. With these keys, a third party can turn some such bytes into valid ones: it negates a high `s`, sorts a list or drops a surplus signature.
A refusal record would close that, but anyone could then block a wallet's transfer id with an incomplete list. So the tools verify each signature before it leaves the process, and the
API's page tells other clients to keep the transfer id.
