# Example alert rules. Add this file to rule_files in prometheus.yml, and name the scrape job "tidemark".
# Rules on the fleet's metrics need only the primary to be scraped, so they also cover ships out of reach.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkStaleShip
        expr: tidemark_fleet_follower_lag_seconds > 12 * 3600
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.follower }} serves data over 12 hours old. Check its link, or send it a delta file."

      - alert: TidemarkFollowerFallingBehind
        expr: >-
          tidemark_fleet_follower_lag_seconds > 300 + tidemark_fleet_follower_pace_seconds
          and tidemark_fleet_follower_last_contact_seconds < 60 + tidemark_fleet_follower_pace_seconds
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.follower }} is connected but has lagged for an hour. Check its link's rate and its disk."

      - alert: TidemarkFollowerNeedsOperator
        expr: tidemark_fleet_follower_trouble == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.follower }} is in state {{ $labels.state }}. Run tidemark status against it."

      - alert: TidemarkDeltaRefused
        # The second half catches a refusal before the first scrape, as after a start from an old disk.
        expr: >-
          increase(tidemark_transfers_refused_total[15m]) > 0
          or (tidemark_transfers_refused_total > 0 unless tidemark_transfers_refused_total offset 15m)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refused a transfer and kept its version. Its log says why."

      - alert: TidemarkDamage
        expr: tidemark_damaged_ranges > 0 or increase(tidemark_bad_page_reads_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} found damaged pages. Check that they were repaired, and check its disk."

      - alert: TidemarkTokensHeld
        expr: tidemark_tokens_held == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} feeds nobody, since it may lack revocations. Run tidemark status against it."

      - alert: TidemarkNoSpace
        expr: tidemark_state{state="no_space"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is out of disk. Free some; it then goes on by itself."

      - alert: TidemarkDiskLow
        expr: tidemark_disk_free_bytes < 0.25 * tidemark_data_file_bytes
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has less free disk than a quarter of its data. A long catch-up may not fit."

      - alert: TidemarkPrimaryFenced
        expr: tidemark_state{state="fenced"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lost commits or was replaced, and serves nothing. Promote a follower or restore."

      - alert: TidemarkWritesFailed
        expr: tidemark_state{state="failed"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} stopped writing after a disk error. Check the disk, then restart it."

      - alert: TidemarkCommitsStopped
        # TidemarkGroupWaits names the member that is missing.
        expr: tidemark_state{state="waiting"} == 1 unless on (instance) tidemark_group_waits_for
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} makes no commits. Run tidemark status against it, and check its disk."

      - alert: TidemarkCertificateExpires
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has under two weeks left on its certificate for {{ $labels.use }}. Renew it, and reload."

      - alert: TidemarkDown
        expr: up{job="tidemark"} == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Check the process and its log."

  # For a group, scrape every member. Groups that share a name need the label region.
  - name: tidemark-group
    rules:
      - alert: TidemarkGroupHasNoPrimary
        expr: sum by (region, group) (tidemark_group_primary) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No member of {{ $labels.group }} that answers takes commits. Run tidemark status against one."

      - alert: TidemarkGroupWaits
        # A member that is cut off waits too, while the others go on.
        expr: >-
          max by (region, group, member) (tidemark_group_waits_for) == 1
          unless on (region, group) tidemark_group_primary == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.group }} takes no commits without {{ $labels.member }}. Start it, or run tidemark takeover on one other member."

      - alert: TidemarkCommitsWait
        expr: avg_over_time(tidemark_group_commit_wait_seconds[5m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "Commits of {{ $labels.group }} wait seconds for a standby. Run tidemark status to see which, and check its link and disk."

      - alert: TidemarkPrimaryAlone
        expr: tidemark_group_alone == 1
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.group }} keeps new commits on one disk. Start the other member again, or replace it."

      - alert: TidemarkMemberMissing
        expr: max by (region, group, member) (tidemark_group_member_ready) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} is no help to {{ $labels.group }}. Bring it back, or replace it."

      - alert: TidemarkGroupTooSmall
        # Only a group with etcd is meant to outlive a member by itself.
        expr: max by (region, group) (tidemark_group_members) < 3 and on (region, group) tidemark_group_etcd_up
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.group }} stops if it loses a member. Add one."

      - alert: TidemarkEtcdDown
        expr: tidemark_group_etcd_up == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use etcd, so it cannot take over. Its status says why."

      - alert: TidemarkStandbysApart
        expr: tidemark_group_out_of_reach == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot dial {{ $labels.member }}, so a takeover may fail. Check the way between them."

      - alert: TidemarkPrimaryKeepsChanging
        expr: sum by (region, group) (increase(tidemark_group_takeovers_total[1h])) > 5
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.group }} keeps changing its primary. Check the members' links, disks and logs."

  - name: tidemark-archive
    rules:
      - alert: TidemarkArchiveOld
        expr: tidemark_archive_age_seconds > 60
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} gets no new points, so a mistake could not be undone. Its log says why."

      - alert: TidemarkArchiveDamaged
        expr: tidemark_archive_damaged_files > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has points that cannot be restored. Run tidemark verify on it, and check its disk."
