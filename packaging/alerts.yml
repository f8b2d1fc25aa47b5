# Prometheus alert rules. They expect one scrape job, "stripeline", with the metrics port of every
# process. docs/archival.md describes the archiver's metrics.
groups:
  - name: stripeline-durability
    rules:
      - alert: StripelineProcessDown
        expr: up{job="stripeline"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it; `stripeline status` names it."
      - alert: StripelineSeveralNodesDown
        expr: stripeline_archiver_nodes - stripeline_archiver_live_nodes >= 2
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes are down. Follow their repair with `stripeline status`."
      - alert: StripelineDataUnreadable
        expr: >
          stripeline_archiver_impaired_blocks{state="unreadable"}
          + stripeline_archiver_impaired_stripes{state="unreadable"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} blocks or stripes are unreadable. Bring back the nodes that `stripeline status` names."
      - alert: StripelineDataWithoutMargin
        expr: >
          stripeline_archiver_impaired_blocks{state="without_margin"}
          + stripeline_archiver_impaired_stripes{state="without_margin"} > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "One more loss may make {{ $value }} blocks or stripes unreadable. See `stripeline status`."
      - alert: StripelineRedundancyUnknown
        expr: stripeline_archiver_redundancy_is_complete == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The counts of impaired data may be too low. `stripeline status` gives the cause.
      - alert: StripelineRepairBacklog
        expr: stripeline_archiver_repair_backlog_bytes > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: Data has lacked redundancy for six hours. See `stripeline status`.
      - alert: StripelineMetadataVoterMissing
        expr: max by (group) (stripeline_metadata_members) < 5 or sum by (group) (stripeline_metadata_voter_ready) < 5
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Fewer than five metadata voters are ready. See `stripeline metadata status`.
      - alert: StripelineNoMetadataWriter
        expr: >
          absent(stripeline_metadata_is_writer == 1)
          or max by (group) (stripeline_metadata_is_writer) == 0
          or max by (group) (up{job="stripeline", role="meta"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A metadata group has no writer, so its writes and archival fail.
      - alert: StripelineMetadataRootUnreachable
        expr: stripeline_metadata_root_unreachable == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot catch up with the root, so its group frees no space. See its log."
      - alert: StripelineDamagedCopies
        expr: sum(max by (group) (stripeline_space{counter="damaged_copy_count"})) > 0
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} copies await repair. `stripeline fsck` lists their blocks."
      - alert: StripelinePolicySuspended
        expr: max(stripeline_metadata_policy_suspended) == 1
        labels: {severity: critical}
        annotations:
          summary: The metadata went back in time. S3 and archival, or only public ACLs, wait for `stripeline metadata confirm`.
      - alert: StripelineDeletesFrozen
        expr: max(stripeline_metadata_deletes_frozen) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No space is reclaimed until `stripeline fsck` passes.
      - alert: StripelineDiskOutOfService
        expr: stripeline_node_disk_out_of_service == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.instance }} does not serve. See `stripeline disk list`."
      - alert: StripelineDiskNearlyFull
        expr: >
          stripeline_node_free_bytes / (stripeline_node_free_bytes + stripeline_node_used_bytes)
          < 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 5% of its space left."
      - alert: StripelineClusterFillingUp
        expr: >
          stripeline_archiver_space_until_full_seconds < 30 * 86400
          and stripeline_archiver_space_trend_period_seconds >= 86400
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The disks will be full in {{ $value | humanizeDuration }}. See `stripeline status`."

  - name: stripeline-archival
    rules:
      - alert: StripelineNoArchiverLeader
        expr: absent(stripeline_archiver_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No archiver leads, so archival, repair and deletes have stopped.
      - alert: StripelineJobFailed
        expr: stripeline_archiver_job_state{state="failed"} == 1
        labels: {severity: warning}
        annotations:
          summary: The latest job failed. `stripeline archive status` gives the cause.
      - alert: StripelineWindowMissed
        expr: stripeline_archiver_job_missed_window == 1
        labels: {severity: warning}
        annotations:
          summary: The latest job missed its window. `stripeline archive list` shows the bytes left.
      - alert: StripelineJobStalled
        expr: >
          changes(stripeline_archiver_job_archived_bytes[30m]) == 0
          and on (instance) stripeline_archiver_job_state{state="running"} == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: No stripe was committed for 30 minutes. See `stripeline archive status`.
      - alert: StripelineBlocksNotArchived
        expr: stripeline_archiver_job_failed_bytes > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Blocks were skipped because of failures. See `stripeline archive status`.
      - alert: StripelineWindowAtRisk
        expr: >
          stripeline_archiver_job_eta_seconds > 0
          and stripeline_archiver_job_deadline_timestamp_seconds > 0
          and time() + stripeline_archiver_job_eta_seconds
          > stripeline_archiver_job_deadline_timestamp_seconds
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The job will miss its window. `stripeline archive plan` names the shares it needs.
      - alert: StripelineSlowReads
        expr: >
          histogram_quantile(0.99, sum by (le)
          (rate(stripeline_gateway_request_duration_seconds_bucket{operation="GetObject"}[5m])))
          > 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Read p99 is {{ $value | humanizeDuration }}."
