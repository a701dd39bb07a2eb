# Prometheus alert rules for a Buttonwood network. The annotation `runbook` names the page that says what to do.
groups:
  - name: buttonwood
    rules:
      # A chain that exports no metrics is held to the adaptive cadence's 10 s. A chain that was
      # paused is excused until its gap has left the aggregator's window.
      - alert: ChainMissedDeadline
        expr: |
          (
            max by (job, chain) (buttonwood_aggregator_chain_gap_seconds)
            > on (job, chain) (
              max by (job, chain) (last_over_time(buttonwood_chain_allowed_gap_seconds[1h]))
              or max by (job, chain) (buttonwood_aggregator_chain_gap_seconds) * 0 + 10
            )
          )
          unless on (job, chain) min_over_time(buttonwood_aggregator_chain_is_active[3m]) == 0
        labels: { severity: critical }
        annotations:
          summary: Chain {{ $labels.chain }} went {{ $value | humanizeDuration }} without a certificate.
          runbook: docs/runbooks/chain-behind.md

      # Without checkpoints every chain misses its deadline, and no leader reports that.
      - alert: CheckpointsStopped
        expr: |
          max by (job) (changes(buttonwood_aggregator_checkpoint_sequence[1m])) == 0
          or absent(buttonwood_aggregator_checkpoint_sequence)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The aggregator has signed no checkpoint for over a minute.
          runbook: docs/runbooks/aggregator-stopped.md

      # No chain is named: the source, the destination or the relayers may be at fault.
      - alert: ExitsUndelivered
        expr: max by (job) (buttonwood_delivery_oldest_exit_age_seconds) > 12
        labels: { severity: critical }
        annotations:
          summary: An automatic exit has waited {{ $value | humanizeDuration }} for its credit.
          runbook: docs/runbooks/exits-undelivered.md

      - alert: RelayersUnreachable
        expr: max by (job) (buttonwood_delivery_chains_without_relayer) > 0
        labels: { severity: critical }
        annotations:
          summary: "Chains that reach no relayer: {{ $value }}."
          runbook: docs/runbooks/exits-undelivered.md

      - alert: ChainsUnreachable
        expr: buttonwood_delivery_unreachable_chains > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Chains whose sequencer does not serve {{ $labels.instance }}: {{ $value }}."
          runbook: docs/runbooks/gateway-failing.md

      - alert: GatewaysDown
        expr: max by (job) (up{job=~"buttonwood.*", role="gateway"}) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: No gateway answers, so clients are not served and deliveries are not surveyed.
          runbook: docs/runbooks/gateway-failing.md

      - alert: AggregatorProblem
        expr: max by (job, reason) (buttonwood_aggregator_problem{reason!="checkpoints_stopped"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The aggregator reports {{ $labels.reason }}.
          runbook: docs/runbooks/aggregator-stopped.md

      # Only the chain learns of a checker's refusal. A pause is the operator's own decision.
      - alert: EpochRefused
        expr: |
          max by (job, chain, reason) (
            buttonwood_aggregator_chain_refused{reason!="inactive_chain"}
            or buttonwood_chain_problem{reason!~"inactive_chain|aggregator_unreachable|checkers_unavailable|halted"}
          )
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The hub refuses an epoch of chain {{ $labels.chain }} ({{ $labels.reason }}).
          runbook: docs/runbooks/epoch-refused.md

      - alert: ChainEquivocated
        expr: max by (job, chain) (max_over_time(buttonwood_aggregator_chain_has_equivocated[5m])) == 1
        labels: { severity: critical }
        annotations:
          summary: Chain {{ $labels.chain }} signed two headers for one height.
          runbook: docs/runbooks/key-stolen.md

      - alert: ChainHalted
        expr: max by (job, chain) (buttonwood_chain_problem{reason="halted"})
        labels: { severity: critical }
        annotations:
          summary: Chain {{ $labels.chain }} has halted to prevent a fork.
          runbook: docs/runbooks/chain-halted.md

      - alert: DiskFilling
        expr: |
          buttonwood_disk_available_bytes / buttonwood_disk_size_bytes < 0.4
          and predict_linear(buttonwood_disk_available_bytes[1h], 24 * 3600) < 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within a day.
          runbook: docs/runbooks/disk-full.md

      - alert: DiskAlmostFull
        expr: buttonwood_disk_available_bytes / buttonwood_disk_size_bytes < 0.1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} left.
          runbook: docs/runbooks/disk-full.md

      - alert: ChainLacksDiskSpace
        expr: max by (job, chain) (buttonwood_chain_lacks_disk_space) == 1
        labels: { severity: critical }
        annotations:
          summary: Chain {{ $labels.chain }} refuses operations and claims for lack of disk space.
          runbook: docs/runbooks/disk-full.md

      - alert: StorageDamaged
        expr: buttonwood_storage_is_damaged == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has damaged data that it has not repaired; its /readyz names it."
          runbook: docs/runbooks/storage-damaged.md

      - alert: ObjectStoreFailing
        expr: max by (job) (buttonwood_object_store_is_failing) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Replicas cannot write or read the object store, so their disks fill and old history is unavailable.
          runbook: docs/runbooks/object-store-failing.md

      - alert: ObjectStoreDamaged
        expr: buttonwood_object_store_damaged_objects > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found an object of its history missing or altered; its log names it."
          runbook: docs/runbooks/object-store-failing.md

      - alert: ArchiveCutOld
        expr: buttonwood_archiver_cut_age_seconds > 30
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The log archive's newest cut is {{ $value | humanizeDuration }} old, so a lost site would lose that much.
          runbook: docs/runbooks/log-archive-behind.md

      - alert: ArchiveMissesChains
        expr: buttonwood_archiver_missing_chains > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The log archive lacks the certified header of {{ $value }} chains; `status` names them.
          runbook: docs/runbooks/log-archive-behind.md

      - alert: ArchiveExpiryFailing
        expr: buttonwood_archiver_is_expiry_failing == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The archiver cannot list or delete its objects, so the log archive grows.
          runbook: docs/runbooks/log-archive-behind.md

      # A repair during the start precedes the first scrape, so the counter need not increase.
      - alert: StorageRepaired
        expr: >-
          increase(buttonwood_storage_repairs_total[1h]) > 0
          or buttonwood_storage_repairs_total > 0 and ignoring (part) time() - process_start_time_seconds < 3600
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has repaired its {{ $labels.part }}; its disk may be failing."
          runbook: docs/runbooks/storage-damaged.md

      - alert: NodeDown
        expr: up{job=~"buttonwood.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbooks/host-down.md

      - alert: NodeNotReady
        expr: buttonwood_node_is_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready; its /readyz gives the cause."
          runbook: docs/runbooks/host-down.md

      - alert: TlsReloadFailed
        expr: buttonwood_api_tls_reload_failed == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use its new TLS files."
          runbook: docs/runbooks/gateway-failing.md

      - alert: ApiKeysReloadFailed
        expr: buttonwood_api_keys_reload_failed == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses API keys that it cannot read."
          runbook: docs/runbooks/gateway-failing.md
