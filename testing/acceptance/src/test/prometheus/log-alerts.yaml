# Input of `promtool test rules`. LogControlIT checks that a manager exports these names, labels and values.
rule_files: [../../../../../distribution/src/main/share/prometheus/alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a lag alerts once it has lasted for every manager, and resolves
    interval: 1m
    input_series:
      - series: schemafence_log_lag_seconds{job="j", instance="m1", host_id="lagging", address="a1"}
        values: 30x9 121x19 30x10
      - series: schemafence_log_lag_seconds{job="j", instance="m2", host_id="lagging", address="a1"}
        values: 30x9 121x19 30x10
      - series: schemafence_log_lag_seconds{job="j", instance="m1", host_id="unreachable-for-m2", address="a2"}
        values: 30x40
      - series: schemafence_log_lag_seconds{job="j", instance="m2", host_id="unreachable-for-m2", address="a2"}
        values: 0+60x40
    alert_rule_test:
      - {alertname: SchemafenceLogLagging, eval_time: 24m}
      - alertname: SchemafenceLogLagging
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: j, host_id: lagging, address: a1, severity: warning}
            exp_annotations:
              summary: The stored log of node a1 is over two minutes behind
              description: Backups take longer. Run 'schemafence status', and read the agent's log.
      - {alertname: SchemafenceLogLagging, eval_time: 30m}

  - name: stale tables alert at once, and resolve
    interval: 1m
    input_series:
      - series: schemafence_stale_tables{job="j", instance="m1"}
        values: 0x4 2000x4 0x5
    alert_rule_test:
      - {alertname: SchemafenceTableStale, eval_time: 4m}
      - alertname: SchemafenceTableStale
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: j, severity: warning}
            exp_annotations:
              summary: 2000 tables have been in no recovery point or backup for five minutes
              description: A disaster would cost their writes since the last backup. 'schemafence status' names them.
      - {alertname: SchemafenceTableStale, eval_time: 10m}

  - name: late bases alert after half an hour, and resolve
    interval: 1m
    input_series:
      - series: schemafence_log_late_base_tables{job="j", instance="m1", host_id="slow", address="a1"}
        values: 3x34 0x10
      - series: schemafence_log_late_base_tables{job="j", instance="m1", host_id="recovered", address="a2"}
        values: 3x19 0x25
    promql_expr_test:
      - expr: &late count by (host_id) (ALERTS{alertname="SchemafenceBasesLate", alertstate="firing"})
        eval_time: 29m
      - {expr: *late, eval_time: 30m, exp_samples: [{labels: '{host_id="slow"}', value: 1}]}
      - {expr: *late, eval_time: 36m}

  - name: four gaps in six hours alert, also across a restart of the agent, and three do not
    interval: 1m
    input_series:
      - series: schemafence_log_gaps{job="j", instance="m1", host_id="four", address="a1"}
        values: 0x400 1x9 2x9 0x9 1x9 2x400
      - series: schemafence_log_gaps{job="j", instance="m1", host_id="three", address="a2"}
        values: 7x400 8x9 9x9 10x420
      - series: schemafence_log_gaps{job="j", instance="m1", host_id="three-on-a-new-node", address="a3"}
        values: _x400 0 1x9 2x9 3x420
    promql_expr_test:
      - expr: &gaps count by (host_id) (ALERTS{alertname="SchemafenceLogGaps", alertstate="firing"})
        eval_time: 450m
        exp_samples: [{labels: '{host_id="four"}', value: 1}]
      - {expr: *gaps, eval_time: 800m}

  - name: two hours without a base alert whatever the cause is meanwhile, and an ineligible table does not
    interval: 1m
    input_series:
      - series: schemafence_log_fallback_tables{job="j", instance="m1", host_id="constant", address="a1", cause="generation_changed"}
        values: 1x130 stale
      - series: schemafence_log_fallback_tables{job="j", instance="m1", host_id="changing", address="a2", cause="log_gap"}
        values: 9x59 stale
      - series: schemafence_log_fallback_tables{job="j", instance="m1", host_id="changing", address="a2", cause="no_base"}
        values: _x60 9x70 stale
      - series: schemafence_log_fallback_tables{job="j", instance="m1", host_id="recurring", address="a3", cause="no_base"}
        values: 1x59 stale 1x100
      - series: schemafence_log_fallback_tables{job="j", instance="m1", host_id="ineligible", address="a4", cause="counter"}
        values: 5x160
    promql_expr_test:
      - expr: &fallbacks count by (host_id) (ALERTS{alertname="SchemafenceTablesFallBack", alertstate="firing"})
        eval_time: 119m
      - expr: *fallbacks
        eval_time: 120m
        exp_samples: [{labels: '{host_id="constant"}', value: 1}, {labels: '{host_id="changing"}', value: 1}]
      - {expr: *fallbacks, eval_time: 135m}

  - name: managers that disagree for an hour alert
    interval: 1m
    input_series:
      - series: schemafence_problems{job="j", instance="m1", code="continuous_mismatch"}
        values: 1x60
    promql_expr_test:
      - expr: &mismatch count(ALERTS{alertname="SchemafenceContinuousMismatch", alertstate="firing"})
        eval_time: 59m
      - {expr: *mismatch, eval_time: 60m, exp_samples: [{labels: '{}', value: 1}]}

  - name: an old or absent recovery point alerts only while points are enabled
    interval: 1m
    input_series:
      - {series: 'schemafence_recovery_points_enabled{job="current"}', values: 1x10}
      - {series: 'schemafence_recovery_point_age_seconds{job="current"}', values: 30x10}
      - {series: 'schemafence_recovery_points_enabled{job="old"}', values: 1x10}
      - {series: 'schemafence_recovery_point_age_seconds{job="old"}', values: 30+60x10}
      - {series: 'schemafence_recovery_points_enabled{job="absent"}', values: 1x10}
      - {series: 'schemafence_recovery_points_enabled{job="disabled"}', values: 0x10}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="SchemafenceRecoveryPointStale", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{job="old"}', value: 1}, {labels: '{job="absent"}', value: 1}]

  - name: an old or absent recovery point alerts, unless points are off
    interval: 1m
    input_series:
      - {series: 'schemafence_recovery_points_enabled{job="recent"}', values: 1x20}
      - {series: 'schemafence_recovery_point_age_seconds{job="recent"}', values: 45x20}
      - {series: 'schemafence_recovery_points_enabled{job="old"}', values: 1x20}
      - {series: 'schemafence_recovery_point_age_seconds{job="old"}', values: 0+60x20}
      - {series: 'schemafence_recovery_points_enabled{job="absent"}', values: 1x20}
      - {series: 'schemafence_recovery_points_enabled{job="off"}', values: 0x20}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="SchemafenceRecoveryPointStale", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{job="old"}', value: 1}, {labels: '{job="absent"}', value: 1}]
