# A207: importers misread statements (partly fixed)

**Found by** a tester, which was a model.

**How it showed.** A local day's camt.053 file had UTC dates, and all payers of a chain had one account number.

**Cause.** Times were always in UTC, and the account number was the chain's name.

**Fix.** Times are in the offset of `--from`, and a counterparty's account number derives from its chain and address.
The shared `EndToEndId` and the missing byte order mark remain: programs that follow the documents match the first with `transfer_id`, and would read the second as part of the first column's name.

**Cost.** The chain moves from `Id/Othr/Id` to `Nm`.

**Test.** `a_time_is_formatted_in_the_offset_of_the_period`, `clients/statement_import_forms.py`.
