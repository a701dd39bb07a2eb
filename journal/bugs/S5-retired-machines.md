# A retired machine got current keys or a new record

**Found by** an independent tester, a model, with `deployment/changed_address_of_empty_host.py` and `deployment/repeated_replace_replica.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an edit of a drained host's address, the old machine fetched the new one's keys | The plan compared the address only with the records of the host's nodes, so the enrollment stayed valid | It also compares it with the saved host, and names `replace-host` | `a_plan_refuses_each_edit_that_it_would_ignore` |
| An earlier `replace-replica` gave a replaced credential a new record, and shut out the running replica | The request was compared only with the current credential | `operator/retired-credentials/` lists each replaced one, and a request that names one is refused | `an_earlier_request_gives_no_record_to_a_replaced_credential` |

**Limit.** Of the credentials that an earlier release replaced, only those of the admitted request are known.
