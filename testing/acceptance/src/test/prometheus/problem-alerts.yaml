# Input of `promtool test rules`.
rule_files: [../../../../../distribution/src/main/share/prometheus/alerts.yaml]
evaluation_interval: 1m
tests:
  - name: points_lost alerts at its first sample, and another problem code does not
    interval: 1m
    input_series:
      - series: schemafence_problems{job="lost", instance="m1", code="points_lost"}
        values: _x5 1 1 stale
      - series: schemafence_problems{job="other", instance="m1", code="node_down"}
        values: 1x10
    promql_expr_test:
      - expr: &lost count by (job) (ALERTS{alertname="SchemafenceRecoveryPointsLost", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{job="lost"}', value: 1}]
      - {expr: *lost, eval_time: 8m}

  - name: a problem without a rule of its own alerts
    interval: 1m
    input_series:
      - series: schemafence_problems{job="a", instance="m1", code="cluster_unreachable"}
        values: 1x20
      - series: schemafence_problems{job="a", instance="m1", code="node_not_saved"}
        values: 1x20
      - series: schemafence_problems{job="a", instance="m1", code="restore_unfinished"}
        values: 1x20
    promql_expr_test:
      - expr: &firing count by (alertname, code) (ALERTS{alertstate="firing", code!=""})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SchemafenceBackupsImpossible", code="cluster_unreachable"}', value: 1}
          - {labels: '{alertname="SchemafenceNeedsAttention", code="node_not_saved"}', value: 1}
          - {labels: '{alertname="SchemafenceNeedsAttention", code="restore_unfinished"}', value: 1}
      - {expr: *firing, eval_time: 9m}
