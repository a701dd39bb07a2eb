# A70: a failed survey looks healthy

**Found by** a developer, a model, by reading. It was shown with a mock backend, not with separate processes.

| Case | Before | Now |
|---|---|---|
| A chain gives its delivery report, but fails a probe's read or gives an invalid proof | The pair was left out, even with a known overdue exit | The last finding stays. After two failures in a row, the chain that failed is unreachable. |
| The aggregator does not give the time | No exit was reported | The previous survey's exits stay |
| The first survey takes over 6 s | An empty survey | The problem `survey_pending` |

**Limit.** A chain that answers each call just in time can lengthen a survey to about 30 s, by calculation. `status` shows the previous one meanwhile.

**Tests.** `a_failed_call_hides_no_known_undelivered_exit`, `a_chain_that_fails_two_probes_in_a_row_is_unreachable` and `an_unfinished_first_survey_is_a_problem`.
