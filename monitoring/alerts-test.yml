# Run with: promtool test rules monitoring/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a gap above the chain's own limit misses the deadline, unless the chain was paused
    interval: 1m
    input_series:
      - { series: 'buttonwood_aggregator_chain_gap_seconds{chain="0"}', values: 3 12 3 }
      - { series: 'buttonwood_chain_allowed_gap_seconds{chain="0"}', values: 10x2 }
      - { series: 'buttonwood_aggregator_chain_gap_seconds{chain="1"}', values: 11 12 21 }
      - { series: 'buttonwood_chain_allowed_gap_seconds{chain="1"}', values: 20 stale }
      - { series: 'buttonwood_aggregator_chain_gap_seconds{chain="2"}', values: 3 3 11 }
      - { series: 'buttonwood_aggregator_chain_gap_seconds{chain="3"}', values: 60x2 }
      - { series: 'buttonwood_aggregator_chain_is_active{chain="3"}', values: 0 0 1 }
    alert_rule_test:
      - { alertname: ChainMissedDeadline, eval_time: 0m }
      - alertname: ChainMissedDeadline
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, chain: "0" }
            exp_annotations:
              summary: Chain 0 went 12s without a certificate.
              runbook: docs/runbooks/chain-behind.md
      - alertname: ChainMissedDeadline
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, chain: "1" }
            exp_annotations:
              summary: Chain 1 went 21s without a certificate.
              runbook: docs/runbooks/chain-behind.md
          - exp_labels: { severity: critical, chain: "2" }
            exp_annotations:
              summary: Chain 2 went 11s without a certificate.
              runbook: docs/runbooks/chain-behind.md

  - name: checkpoints stop when no replica advances or none answers
    interval: 15s
    input_series:
      - { series: 'buttonwood_aggregator_checkpoint_sequence{instance="a"}', values: 1+9x8 73x11 stale }
      - { series: 'buttonwood_aggregator_checkpoint_sequence{instance="b"}', values: 1x20 stale }
    alert_rule_test:
      - { alertname: CheckpointsStopped, eval_time: 2m }
      - alertname: CheckpointsStopped
        eval_time: 4m
        exp_alerts: &stopped
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The aggregator has signed no checkpoint for over a minute.
              runbook: docs/runbooks/aggregator-stopped.md
      - { alertname: CheckpointsStopped, eval_time: 10m, exp_alerts: *stopped }

  - name: an undelivered exit alerts once it is overdue at any gateway
    interval: 1m
    input_series:
      - { series: 'buttonwood_delivery_oldest_exit_age_seconds{instance="a"}', values: 10 70 0 }
      - { series: 'buttonwood_delivery_oldest_exit_age_seconds{instance="b"}', values: 0 0 0 }
      - { series: 'buttonwood_delivery_chains_without_relayer{instance="a"}', values: 0 2 0 }
    alert_rule_test:
      - { alertname: ExitsUndelivered, eval_time: 0m }
      - { alertname: RelayersUnreachable, eval_time: 0m }
      - alertname: ExitsUndelivered
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: An automatic exit has waited 1m 10s for its credit.
              runbook: docs/runbooks/exits-undelivered.md
      - alertname: RelayersUnreachable
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Chains that reach no relayer: 2."
              runbook: docs/runbooks/exits-undelivered.md
      - { alertname: ExitsUndelivered, eval_time: 2m }

  - name: gateways alert when one is cut off from a chain, or when all are down
    interval: 1m
    input_series:
      - { series: 'buttonwood_delivery_unreachable_chains{instance="a"}', values: 3 3 }
      - { series: 'buttonwood_delivery_unreachable_chains{instance="b"}', values: 0 1 }
      - { series: 'up{job="buttonwood",role="gateway",instance="a"}', values: 1 1 0 0 }
      - { series: 'up{job="buttonwood",role="gateway",instance="c"}', values: 0x3 }
      - { series: 'up{job="buttonwood",role="relayer",instance="d"}', values: 1x3 }
    alert_rule_test:
      - alertname: ChainsUnreachable
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: "Chains whose sequencer does not serve a: 3."
              runbook: docs/runbooks/gateway-failing.md
      - { alertname: GatewaysDown, eval_time: 1m }
      - alertname: GatewaysDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, job: buttonwood }
            exp_annotations:
              summary: No gateway answers, so clients are not served and deliveries are not surveyed.
              runbook: docs/runbooks/gateway-failing.md

  - name: a lasting problem of the aggregator alerts with its reason
    interval: 1m
    input_series:
      - { series: 'buttonwood_aggregator_problem{reason="aggregator_restored"}', values: 1 1 }
      - { series: 'buttonwood_aggregator_problem{reason="checkpoints_stopped"}', values: 1 1 }
      - { series: 'buttonwood_aggregator_problem{reason="time_lag"}', values: 0 1 }
    alert_rule_test:
      - alertname: AggregatorProblem
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, reason: aggregator_restored }
            exp_annotations:
              summary: The aggregator reports aggregator_restored.
              runbook: docs/runbooks/aggregator-stopped.md

  - name: a refusal alerts once with its reason, and a pause or an outage does not
    interval: 15s
    input_series:
      - { series: 'buttonwood_aggregator_chain_refused{chain="0",reason="invalid_signature"}', values: 1x4 }
      - { series: 'buttonwood_chain_problem{chain="0",reason="invalid_signature",instance="a"}', values: 1x4 }
      - { series: 'buttonwood_chain_problem{chain="1",reason="invalid_witness"}', values: 1x4 }
      - { series: 'buttonwood_aggregator_chain_refused{chain="2",reason="inactive_chain"}', values: 1x4 }
      - { series: 'buttonwood_chain_problem{chain="2",reason="inactive_chain"}', values: 1x4 }
      - { series: 'buttonwood_chain_problem{chain="3",reason="aggregator_unreachable"}', values: 1x4 }
      - { series: 'buttonwood_chain_problem{chain="4",reason="halted"}', values: 1x4 }
    alert_rule_test:
      - alertname: EpochRefused
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, chain: "0", reason: invalid_signature }
            exp_annotations:
              summary: The hub refuses an epoch of chain 0 (invalid_signature).
              runbook: docs/runbooks/epoch-refused.md
          - exp_labels: { severity: critical, chain: "1", reason: invalid_witness }
            exp_annotations:
              summary: The hub refuses an epoch of chain 1 (invalid_witness).
              runbook: docs/runbooks/epoch-refused.md
      - alertname: ChainHalted
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, chain: "4" }
            exp_annotations:
              summary: Chain 4 has halted to prevent a fork.
              runbook: docs/runbooks/chain-halted.md

  - name: equivocation stays firing through an aggregator election
    interval: 1m
    input_series:
      - { series: 'buttonwood_aggregator_chain_has_equivocated{chain="0"}', values: 0 1 stale }
      - { series: 'buttonwood_aggregator_chain_has_equivocated{chain="1"}', values: 0 0 stale }
    alert_rule_test:
      - { alertname: ChainEquivocated, eval_time: 0m }
      - alertname: ChainEquivocated
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, chain: "0" }
            exp_annotations:
              summary: Chain 0 signed two headers for one height.
              runbook: docs/runbooks/key-stolen.md

  - name: a disk alerts when it shrinks or is almost full, and not when it is merely well used
    interval: 1m
    input_series:
      - { series: 'buttonwood_disk_available_bytes{instance="shrinking"}', values: 3000-5x60 }
      - { series: 'buttonwood_disk_size_bytes{instance="shrinking"}', values: 10000x60 }
      - { series: 'buttonwood_disk_available_bytes{instance="steady"}', values: 2000x60 }
      - { series: 'buttonwood_disk_size_bytes{instance="steady"}', values: 10000x60 }
      - { series: 'buttonwood_disk_available_bytes{instance="full"}', values: 500x60 }
      - { series: 'buttonwood_disk_size_bytes{instance="full"}', values: 10000x60 }
    alert_rule_test:
      - alertname: DiskFilling
        eval_time: 1h
        exp_alerts:
          - exp_labels: { severity: warning, instance: shrinking }
            exp_annotations:
              summary: The disk of shrinking will be full within a day.
              runbook: docs/runbooks/disk-full.md
      - alertname: DiskAlmostFull
        eval_time: 1h
        exp_alerts:
          - exp_labels: { severity: critical, instance: full }
            exp_annotations:
              summary: The disk of full has 5% left.
              runbook: docs/runbooks/disk-full.md

  - name: only the chain that is stopped for disk space alerts
    interval: 1m
    input_series:
      - { series: 'buttonwood_chain_lacks_disk_space{chain="0"}', values: 0 1 }
      - { series: 'buttonwood_chain_lacks_disk_space{chain="1"}', values: 0 0 }
    alert_rule_test:
      - { alertname: ChainLacksDiskSpace, eval_time: 0m }
      - alertname: ChainLacksDiskSpace
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, chain: "0" }
            exp_annotations:
              summary: Chain 0 refuses operations and claims for lack of disk space.
              runbook: docs/runbooks/disk-full.md

  - name: a node alerts only if its trouble lasts
    interval: 1m
    input_series:
      - { series: 'up{job="buttonwood",instance="a"}', values: 0x6 }
      - { series: 'up{job="other",instance="b"}', values: 0x6 }
      - { series: 'buttonwood_node_is_ready{instance="c"}', values: 0x6 }
      - { series: 'buttonwood_node_is_ready{instance="d"}', values: 1x5 0 }
      - { series: 'buttonwood_api_tls_reload_failed{instance="e"}', values: 1x6 }
      - { series: 'buttonwood_api_tls_reload_failed{instance="f"}', values: 0x5 1 }
      - { series: 'buttonwood_api_keys_reload_failed{instance="g"}', values: 1x6 }
      - { series: 'buttonwood_api_keys_reload_failed{instance="h"}', values: 0x5 1 }
    alert_rule_test:
      - alertname: NodeDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, job: buttonwood, instance: a }
            exp_annotations:
              summary: a does not answer scrapes.
              runbook: docs/runbooks/host-down.md
      - alertname: NodeNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: c }
            exp_annotations:
              summary: c is not ready; its /readyz gives the cause.
              runbook: docs/runbooks/host-down.md
      - alertname: TlsReloadFailed
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: e }
            exp_annotations:
              summary: e cannot use its new TLS files.
              runbook: docs/runbooks/gateway-failing.md
      - alertname: ApiKeysReloadFailed
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: g }
            exp_annotations:
              summary: g refuses API keys that it cannot read.
              runbook: docs/runbooks/gateway-failing.md

  - name: a failing object store alerts once for the network, and a damaged object at once
    interval: 1m
    input_series:
      - { series: 'buttonwood_object_store_is_failing{instance="a"}', values: 1x6 }
      - { series: 'buttonwood_object_store_is_failing{instance="b"}', values: 1x6 }
      - { series: 'buttonwood_object_store_damaged_objects{instance="a"}', values: 0 1 }
    alert_rule_test:
      - { alertname: ObjectStoreFailing, eval_time: 4m }
      - { alertname: ObjectStoreDamaged, eval_time: 0m }
      - alertname: ObjectStoreFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Replicas cannot write or read the object store, so their disks fill and old history is unavailable.
              runbook: docs/runbooks/object-store-failing.md
      - alertname: ObjectStoreDamaged
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: a has found an object of its history missing or altered; its log names it.
              runbook: docs/runbooks/object-store-failing.md

  - name: an old cut, a missing chain and a failing expiry each alert
    interval: 1m
    input_series:
      - { series: buttonwood_archiver_cut_age_seconds, values: 1 60 120 }
      - { series: buttonwood_archiver_missing_chains, values: 2x6 }
      - { series: buttonwood_archiver_is_expiry_failing, values: 1x31 }
    alert_rule_test:
      - { alertname: ArchiveCutOld, eval_time: 1m }
      - { alertname: ArchiveMissesChains, eval_time: 4m }
      - { alertname: ArchiveExpiryFailing, eval_time: 29m }
      - alertname: ArchiveCutOld
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The log archive's newest cut is 2m 0s old, so a lost site would lose that much."
              runbook: docs/runbooks/log-archive-behind.md
      - alertname: ArchiveMissesChains
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The log archive lacks the certified header of 2 chains; `status` names them.
              runbook: docs/runbooks/log-archive-behind.md
      - alertname: ArchiveExpiryFailing
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The archiver cannot list or delete its objects, so the log archive grows."
              runbook: docs/runbooks/log-archive-behind.md

  - name: lasting damage and a repair during the start both alert
    interval: 1m
    input_series:
      - { series: 'buttonwood_storage_is_damaged{instance="a"}', values: 1x6 }
      - { series: 'buttonwood_storage_repairs_total{instance="b",part="tables"}', values: 1x70 }
      - { series: 'process_start_time_seconds{instance="b"}', values: 0x70 }
    alert_rule_test:
      - { alertname: StorageDamaged, eval_time: 4m }
      - { alertname: StorageRepaired, eval_time: 65m }
      - alertname: StorageDamaged
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: a has damaged data that it has not repaired; its /readyz names it.
              runbook: docs/runbooks/storage-damaged.md
      - alertname: StorageRepaired
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: warning, instance: b, part: tables }
            exp_annotations:
              summary: b has repaired its tables; its disk may be failing.
              runbook: docs/runbooks/storage-damaged.md
