# H221: accepting an unlisted token needs its issuer's API key

**Found by** a tester, a model, with `clients/policy_needs_issuer_api_key.py`.

**Symptom.** `policy set --accept 1:7` failed with `ACCESS_DENIED` under chain 0's key.

**Cause.** It looked the token up in the issuer's balance tree.

**Fix.** After that denial it prints a notice and goes on.

**Cost.** A mistyped token is then not noticed.

**Test.** `commands_work_within_a_chains_key_and_replace_no_key_file`, and the script.
