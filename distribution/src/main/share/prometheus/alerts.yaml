# The thresholds assume hourly backups and one scrape job per cluster.
groups:
  - name: schemafence
    rules:
      - alert: SchemafenceBackupTooOld
        expr: min by (job) (schemafence_restorable_backup_age_seconds) > 2 * 3600
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The snapshots of the newest restorable backup are over two hours old"
          description: "Run 'schemafence status', then 'schemafence show' for the newest backup."

      - alert: SchemafenceTableBackupTooOld
        expr: max by (job, code) (schemafence_problems{code=~"table_not_restorable|backup_overdue"}) > 0
        for: 70m
        labels:
          severity: critical
        annotations:
          summary: "Some tables have no recent restorable backup"
          description: "Run 'schemafence status' for the tables or the schedule."

      - alert: SchemafenceRestoreNeeded
        expr: max by (job, code) (schemafence_problems{code=~"data_lost|recovery_pending"}) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "A held backup may have rows that the cluster lacks"
          description: "Run 'schemafence status' for the backup."

      - alert: SchemafenceRetentionMismatch
        expr: max by (job) (schemafence_problems{code="retention_mismatch"}) > 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "The managers have different retention policies"
          description: "Run 'schemafence status' for each manager's policy."

      - alert: SchemafenceMetricsAbsent
        expr: absent(schemafence_restorable_backup_age_seconds)
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "No schemafence manager reports metrics"
          description: "Start a manager, and check the scrape's token and certificate."

      - alert: SchemafenceNodeUploadTooOld
        expr: min by (job, host_id, address) (schemafence_node_upload_age_seconds) > 3 * 3600
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "No backup of the last three hours holds node {{ $labels.address }}"
          description: "Check the node and its agent. A new node's first upload can take hours."

      - alert: SchemafenceBackupDamaged
        expr: max by (job) (schemafence_backups{status="damaged"}) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "A backup has a missing or corrupt object"
          description: "Take a new backup, and check the bucket's lifecycle rules."

      - alert: SchemafenceRepositoryUnreachable
        expr: max by (job) (schemafence_repository_reachable) == 0
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: "No manager can read the repository"
          description: "Run 'schemafence status' for the store's error."

      - alert: SchemafenceCmsQuorumLost
        expr: max by (job) (schemafence_cms_quorum) == 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The CMS has no quorum, so new backups are data-only"
          description: "Start the CMS members that 'schemafence status' shows as down."

      - alert: SchemafenceNodeUnreachable
        expr: max by (job, host_id, address) (schemafence_node_reachable) == 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "The agent or plugin of node {{ $labels.address }} does not answer"
          description: "Start Cassandra and schemafence-agent on the node."

      - alert: SchemafenceLogLagging
        expr: min by (job, host_id, address) (schemafence_log_lag_seconds) > 120
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "The stored log of node {{ $labels.address }} is over two minutes behind"
          description: "Backups take longer. Run 'schemafence status', and read the agent's log."

      - alert: SchemafenceBasesLate
        expr: min by (job, host_id, address) (schemafence_log_late_base_tables) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "Node {{ $labels.address }} stores its bases too slowly"
          description: "Backups or restores take longer. Check the rate limit and the store's throughput, or raise continuous.base_age."

      - alert: SchemafenceRecoveryPointStale
        expr: >-
          max by (job) (schemafence_recovery_points_enabled) == 1
          unless min by (job) (schemafence_recovery_point_age_seconds) < 120
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "No recovery point is younger than two minutes"
          description: "A disaster would cost more writes. 'schemafence status' has the last error of the task recovery-points."

      # No "for" clause: the metric already covers five minutes.
      - alert: SchemafenceTableStale
        expr: max by (job) (schemafence_stale_tables) > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} tables have been in no recovery point or backup for five minutes"
          description: "A disaster would cost their writes since the last backup. 'schemafence status' names them."

      # No "for" clause: the next backup clears this problem, and the points stay lost.
      - alert: SchemafenceRecoveryPointsLost
        expr: max by (job) (schemafence_problems{code="points_lost"}) > 0
        labels:
          severity: critical
        annotations:
          summary: "Recovery points have disappeared from the repository"
          description: "Find what rolled the repository back or deleted them, run 'schemafence repository repair', and take a backup."

      - alert: SchemafenceLogGaps
        expr: max by (job, host_id, address) (increase(schemafence_log_gaps[6h])) > 3
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The log of node {{ $labels.address }} has had repeated gaps"
          description: "Each gap costs new bases. Run 'schemafence status' for the cause of the last one."

      - alert: SchemafenceTablesFallBack
        expr: min by (job, host_id, address) (sum without (cause) (schemafence_log_fallback_tables{cause=~"no_base|log_gap|generation_changed"})) > 0
        for: 2h
        labels:
          severity: warning
        annotations:
          summary: "Node {{ $labels.address }} has had tables without a valid base for two hours"
          description: "Backups take their snapshots. Run 'schemafence status' for the tables, the cause and failing tasks."

      - alert: SchemafenceContinuousMismatch
        expr: max by (job) (schemafence_problems{code="continuous_mismatch"}) > 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "Continuous backup is off, because only some managers have enabled it"
          description: "Run 'schemafence status' for the other managers."

      - alert: SchemafenceSchedulePaused
        expr: max by (job) (schemafence_schedule_paused) == 1
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "Scheduled backups have been paused for an hour"
          description: "Run 'schemafence schedule resume'."

      - alert: SchemafenceTaskFailing
        expr: max by (job, process, task) (schemafence_task_consecutive_failures) >= 3
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Task {{ $labels.task }} of {{ $labels.process }} keeps failing"
          description: "Run 'schemafence status', or read the process's log, for the error."

      - alert: SchemafenceCertificateExpiring
        expr: schemafence_problems{code="certificate_expiring"} > 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "A certificate expires within 30 days"
          description: "Run 'schemafence certificate renew' and copy the certificates to every host."

      - alert: SchemafenceBackupsImpossible
        expr: max by (job, code) (schemafence_problems{code=~"cluster_unreachable|repository_unusable|catalog_damaged|foreign_repository"}) > 0
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: "A manager cannot take backups: {{ $labels.code }}"
          description: "Run 'schemafence status' for the cause and the remedy."

      # Every problem that no rule above covers, also one that a later version adds.
      - alert: SchemafenceNeedsAttention
        expr: >-
          max by (job, code) (schemafence_problems{
          code!~"cluster_unreachable|repository_unusable|catalog_damaged|foreign_repository|table_not_restorable|backup_overdue",
          code!~"data_lost|recovery_pending|retention_mismatch|points_lost|continuous_mismatch|certificate_expiring",
          code!~"backup_damaged|cms_quorum_lost|node_down|agent_unreachable|log_lagging|bases_late|point_overdue|table_stale|schedule_paused|task_failing"}) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "The status has reported {{ $labels.code }} for 15 minutes"
          description: "Run 'schemafence status' for the cause and the remedy."
