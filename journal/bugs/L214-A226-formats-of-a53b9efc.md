# L214 and A226: the data and the clients of a53b9efc

**Found by** an independent tester, a model, with `upgrades/upgrade_from_a53b9efc.py` and `upgrades/a53b9efc_client_rejects_refusal.py`.

**Symptom.** On 8a118d00, every chain replica that a53b9efc had run panicked at its start. Its backups, log archives and exports with an outflow limit were called damaged (L214).
Its clients rejected every signed refusal, and so never got a final error (A226).

**Cause.** 8a118d00 took the formats of a53b9efc for unreleased, and no fixture had them. It added a field to three encodings, and rewrote `golden_commands.txt` to match.

| Encoding | Is in | Fix |
|---|---|---|
| `EpochExtension.refunds` | Every row entry, archived epoch and witness of version 2 | A spare bit of the tag of `new_authority` announces the refunds. Without any, the bytes are those of a53b9efc. |
| `ChainRules.successor` | A recovery's command in the log | The same bit of `authority_replacement` |
| `Answer::Refusal.refuse_until_ms` | The signed statement | A new variant, used only if the request has that field |

**Options.** A witness version 3 and new commands would also work, but the extension is in four stored forms, and each would need two readers. With the bit, each has one.

**Same mistake.** `fixtures/a53b9efc` is written by that commit's code, with the recorder of 8a118d00 less retirement and wallet keys, which it lacks. Every other line of its schema that no longer holds is a message
between nodes, which format version 5 keeps apart, or is stored only by the benchmark. The fixture of 0.4.0 was written by 8a118d00, which was never released, and is deleted: that version is frozen when it is released.

**Cost.** No rolling upgrade from a53b9efc: every node stops once. The fixture also showed a wrong answer: 8a118d00's column `returned` of `reconcile` was 7 instead of 14, because audit state of a53b9efc has no record of returns.
It cannot be derived from that state, no verdict used it and no release had it, so it is deleted.

**Tests.** The `formats::` tests and `a_released_log_archive_and_history_recover_their_network` on that fixture, the restored `golden_commands.txt`, and `hand_written_encoders_keep_the_released_layouts`.
