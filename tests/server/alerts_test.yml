# Every "bad" instance has its trouble from the start, and no "good" one may raise an alert.
rule_files:
  - ../../examples/prometheus/alerts.yml
tests:
  - interval: 1m
    input_series:
      - { series: 'tidemark_tokens_held{instance="bad"}', values: 1+0x5 }
      - { series: 'tidemark_tokens_held{instance="good"}', values: 0+0x5 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TidemarkTokensHeld", instance="bad"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'tidemark_certificate_expiry_timestamp_seconds{instance="bad"}', values: 1000000+0x5 }
      - { series: 'tidemark_certificate_expiry_timestamp_seconds{instance="good"}', values: 2000000+0x5 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TidemarkCertificateExpires", instance="bad"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'tidemark_fleet_follower_lag_seconds{instance="bad", follower="away"}', values: 50000+60x70 }
      - { series: 'tidemark_fleet_follower_lag_seconds{instance="bad", follower="slow"}', values: 400+1x70 }
      - { series: 'tidemark_fleet_follower_last_contact_seconds{instance="bad", follower="slow"}', values: 1+0x70 }
      - { series: 'tidemark_fleet_follower_lag_seconds{instance="good", follower="at sea"}', values: 9000+60x70 }
      - series: 'tidemark_fleet_follower_last_contact_seconds{instance="good", follower="at sea"}'
        values: 9000+60x70
      - { series: 'tidemark_fleet_follower_pace_seconds{instance="bad", follower="slow"}', values: 0+0x70 }
      - { series: 'tidemark_fleet_follower_pace_seconds{instance="good", follower="hourly"}', values: 3600+0x70 }
      - { series: 'tidemark_fleet_follower_lag_seconds{instance="good", follower="hourly"}', values: 400+1x70 }
      - { series: 'tidemark_fleet_follower_last_contact_seconds{instance="good", follower="hourly"}', values: 1+0x70 }
      - { series: 'tidemark_fleet_follower_trouble{instance="bad", state="diverged"}', values: 1+0x70 }
      - { series: 'tidemark_transfers_refused_total{instance="bad"}', values: 0+0x60 1+0x10 }
      - { series: 'tidemark_transfers_refused_total{instance="bad", when="at start"}', values: _x60 1+0x10 }
      - { series: 'tidemark_transfers_refused_total{instance="good"}', values: 1+0x70 }
      - { series: 'tidemark_damaged_ranges{instance="bad"}', values: 1+0x70 }
      - { series: 'tidemark_damaged_ranges{instance="good"}', values: 0+0x70 }
      - { series: 'tidemark_state{instance="bad", state="no_space"}', values: 1+0x70 }
      - { series: 'tidemark_state{instance="bad", state="fenced"}', values: 1+0x70 }
      - { series: 'tidemark_state{instance="bad", state="failed"}', values: 1+0x70 }
      - { series: 'tidemark_state{instance="bad", state="waiting"}', values: 1+0x70 }
      - { series: 'tidemark_state{instance="good", state="fenced"}', values: 0+0x70 }
      - { series: 'tidemark_state{instance="good", state="offline"}', values: 1+0x70 }
      - { series: 'tidemark_disk_free_bytes{instance="bad"}', values: 10+0x70 }
      - { series: 'tidemark_data_file_bytes{instance="bad"}', values: 100+0x70 }
      - { series: 'up{instance="bad", job="tidemark"}', values: 0+0x70 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="TidemarkStaleShip", instance="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkFollowerFallingBehind", instance="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkFollowerNeedsOperator", instance="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkDeltaRefused", instance="bad"}', value: 2 }
          - { labels: '{alertname="TidemarkDamage", instance="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkNoSpace", instance="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkDiskLow", instance="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkPrimaryFenced", instance="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkCommitsStopped", instance="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkWritesFailed", instance="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkDown", instance="bad"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'tidemark_group_primary{group="bad", instance="a"}', values: 0+0x70 }
      - { series: 'tidemark_group_primary{group="good", instance="a"}', values: 1+0x60 0+0x9 }
      - { series: 'tidemark_group_primary{group="good", instance="b"}', values: 0+0x60 1+0x9 }
      - { series: 'tidemark_group_member_ready{group="bad", member="c"}', values: 0+0x70 }
      - { series: 'tidemark_group_member_ready{group="good", member="c"}', values: 1+0x60 0+0x9 }
      - { series: 'tidemark_group_members{group="bad"}', values: 2+0x70 }
      - { series: 'tidemark_group_members{group="good"}', values: 3+0x70 }
      - { series: 'tidemark_group_members{group="pair"}', values: 2+0x70 }
      - { series: 'tidemark_group_waits_for{group="bad", member="c"}', values: 1+0x70 }
      - { series: 'tidemark_group_waits_for{group="good", member="a"}', values: 1+0x70 }
      - { series: 'tidemark_group_commit_wait_seconds{group="bad"}', values: 3+0x70 }
      - { series: 'tidemark_group_commit_wait_seconds{group="good"}', values: 0+0x63 5 0+0x5 }
      - { series: 'tidemark_group_alone{group="bad"}', values: 1+0x70 }
      - { series: 'tidemark_group_alone{group="pair"}', values: 0+0x60 1+0x9 }
      - { series: 'tidemark_group_etcd_up{group="bad"}', values: 0+0x70 }
      - { series: 'tidemark_group_etcd_up{group="good"}', values: 1+0x70 }
      - { series: 'tidemark_group_out_of_reach{group="bad", member="c"}', values: 1+0x70 }
      - { series: 'tidemark_group_out_of_reach{group="good", member="c"}', values: _x60 1+0x9 }
      - { series: 'tidemark_group_takeovers_total{group="bad"}', values: 0+1x70 }
      - { series: 'tidemark_group_takeovers_total{group="good"}', values: 0+0x60 1+0x9 }
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="TidemarkGroupHasNoPrimary", group="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkGroupWaits", group="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkCommitsWait", group="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkPrimaryAlone", group="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkMemberMissing", group="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkGroupTooSmall", group="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkEtcdDown", group="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkStandbysApart", group="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkPrimaryKeepsChanging", group="bad"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'tidemark_archive_age_seconds{instance="bad"}', values: 70+60x5 }
      - { series: 'tidemark_archive_age_seconds{instance="good"}', values: 10+0x5 }
      - { series: 'tidemark_archive_damaged_files{instance="bad"}', values: 1+0x5 }
      - { series: 'tidemark_archive_damaged_files{instance="good"}', values: 0+0x5 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TidemarkArchiveOld", instance="bad"}', value: 1 }
          - { labels: '{alertname="TidemarkArchiveDamaged", instance="bad"}', value: 1 }
