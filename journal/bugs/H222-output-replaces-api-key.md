# H222: an output file replaces an API key

**Found by** a tester, a model, with `clients/output_replaces_api_key.py`.

**Symptom.** `statement --output-file bank.key` overwrote the only copy of a key.

**Cause.** `identify_file` did not know the format.

**Fix.** It protects any file that holds an API key, and a gateway's `api_keys_file`.

**Cost.** None.

**Test.** `commands_work_within_a_chains_key_and_replace_no_key_file`, and the script.
