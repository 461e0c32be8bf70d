# Example Prometheus rules. They assume one cluster, scraped as the job "tidecast", and its archives as "tidecast-archive".
groups:
  - name: tidecast
    rules:
      - alert: TidecastNoPrimary
        expr: absent(tidecast_info{role="primary"})
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No node is primary, so writes and reads are refused. Run tidecast status.

      - alert: TidecastVoterMissing
        expr: count((tidecast_joined == 1) and (tidecast_node < 5)) < 5
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value }} of 5 voters have joined. Writes stop below 3."

      - alert: TidecastNodeDown
        expr: up{job="tidecast"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer. If it is dead, its local readers refuse every read."

      - alert: TidecastNodeRestarting
        expr: resets(tidecast_uptime_seconds[15m]) > 2 or resets(up{job="tidecast"}[15m]) > 2
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} keeps stopping, and its readers are refused each time. See journalctl -u tidecast."

      - alert: TidecastNetworkUnfit
        expr: tidecast_dead_networks + tidecast_lossy_networks > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A network of {{ $labels.instance }} could not carry the cluster alone. tidecast status says which."

      - alert: TidecastNotServing
        expr: max_over_time(tidecast_current[1m]) == 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has refused reads for a minute. Its /ready page says why."

      - alert: TidecastReadsRefused
        expr: >
          rate(tidecast_reads_refused_total[5m])
            > 0.01 * (rate(tidecast_reads_served_total[5m]) + rate(tidecast_reads_refused_total[5m]))
            unless on (instance) tidecast_info{site_role="warm"}
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses over 1% of reads."

      - alert: TidecastTableRefusing
        expr: sum without (reason) (rate(tidecast_refusing_seconds_total{reason!="warm"}[5m])) > 0.02
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses reads, local ones too, {{ $value | humanizePercentage }} of the time."

      - alert: TidecastLagNearBound
        expr: >
          histogram_quantile(0.99, rate(tidecast_lag_seconds_bucket[5m]))
            > on (instance) 0.8 * tidecast_staleness_seconds
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is often close to the staleness bound, beyond which it refuses reads."

      - alert: TidecastWritesStuck
        expr: tidecast_writes_stalled_seconds > 1
        labels: {severity: page}
        annotations:
          summary: "The primary {{ $labels.instance }} has a write that has waited over a second. Run tidecast status."

      - alert: TidecastDiskHangs
        expr: tidecast_sync_seconds > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes {{ $value | humanizeDuration }} over a sync, so writes cannot count on that voter."

      - alert: TidecastWritersHeldBack
        expr: >
          rate(tidecast_waited_for_answers_seconds_total[1m]) > 0.25
            or rate(tidecast_waited_for_replicas_seconds_total[1m]) + rate(tidecast_waited_for_standbys_seconds_total[1m])
              + rate(tidecast_waited_for_disks_seconds_total[1m]) + rate(tidecast_waited_for_table_seconds_total[1m]) > 0.25
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} keeps writers waiting, so reads lack writes that are still in their clients. An import does that too."

      - alert: TidecastWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidecast_acknowledgement_seconds_bucket[5m]))) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Over 1% of writes wait 50 ms for three voters to sync them. Check the voters' disks.

      - alert: TidecastCertificateExpiring
        expr: tidecast_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks. Renew it, and reload."

      - alert: TidecastDateDisputed
        expr: tidecast_date_disputed > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "The date of {{ $labels.instance }} is not that of two other voters, so it fails every RECENT while it leads. Check the time service."

      - alert: TidecastNodeInTrouble
        expr: tidecast_troubles > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is stuck, has lost files, or needs new secrets. tidecast status says which."

      - alert: TidecastStateDiverged
        expr: increase(tidecast_hash_mismatches_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} disagreed with the primary's hash. Check its memory, and keep its log."

      - alert: TidecastImportUnfinished
        expr: max(tidecast_importing and on (instance) tidecast_info{role="primary"}) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: An import is unfinished, so reads and guards of missing keys are refused. If it has stopped, run it again.

      - alert: TidecastTableNearlyFull
        expr: >
          max(tidecast_memory_used / tidecast_memory_capacity) > 0.9
            or max(tidecast_memory_used / tidecast_memory_limit) > 0.96
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The table is over 90% full, or nearly as full as a user's keep_free allows. Writes that grow it will then be refused.

      - alert: TidecastArchiveBehind
        expr: >
          up{job="tidecast-archive"} unless on (instance)
            (tidecast_archived_seq >= scalar(max(tidecast_applied_seq offset 1m) or vector(0)))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archive {{ $labels.instance }} is down or over a minute behind. See journalctl -u tidecast-archive."

      - alert: TidecastArchiveGap
        expr: time() - tidecast_archive_gap_timestamp_seconds < 3600
        labels: {severity: page}
        annotations:
          summary: "The archive {{ $labels.instance }} lacks writes that the voters had dropped, and goes on from a new backup. See journalctl -u tidecast-archive."

      - alert: TidecastSiteClosed
        expr: count(tidecast_info{role="primary", site_closed=~"held|no_lease|yielded"}) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: This site serves nothing, because the other has been promoted or may have been. Run tidecast site status.

      - alert: TidecastPartnerUnheard
        expr: >
          count(tidecast_info{role="primary", site_bond=~"paired|held"}
            unless on (instance) (tidecast_site_silence_seconds < 5)) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: The other site is not heard. It may be down, or be running behind a cut link.

      - alert: TidecastPartnerBehind
        expr: tidecast_site_lag_seconds > 1 and on (instance) tidecast_info{site_role="paired"}
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The partner lacks the last {{ $value | humanizeDuration }} of writes, which the loss of this site would lose."

      - alert: TidecastCopyUnfit
        expr: tidecast_site_stranded + tidecast_site_differs + tidecast_site_needed_capacity > 0
        labels: {severity: page}
        annotations:
          summary: The warm site has stopped copying, or its state differs. Keep its folders, and run tidecast site status.

      - alert: TidecastSiteRolledBack
        expr: tidecast_site_copy_ahead_seq > 0
        labels: {severity: page}
        annotations:
          summary: The other site holds writes that this one has lost. Keep it as it is, and run tidecast site status.

      - alert: TidecastSiteUnpaired
        expr: tidecast_site_lines_open and on (instance) tidecast_info{role="primary", site_bond="alone"}
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: This site is set up for a partner, but has none, so neither can take over from the other.

      - alert: TidecastElectionsRepeating
        expr: max(delta(tidecast_epoch[15m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: The primary keeps changing. Look for stalled cores, slow disks or loss among the voters.

      - alert: TidecastRingOverflowing
        expr: rate(tidecast_ring_drops_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps overflowing its ring. Give it a core, or raise ring_frames."

      - alert: TidecastSendsFailing
        expr: rate(tidecast_send_drops_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot send all of its frames. Check its interface and its send queue."

      - alert: TidecastForeignFrames
        expr: rate(tidecast_unauthentic_frames_total[5m]) + rate(tidecast_other_version_frames_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} hears damaged frames, or a node with another key or version."

      - alert: TidecastClientsTurnedAway
        expr: increase(tidecast_connections_rejected_total[15m]) + increase(tidecast_connections_evicted_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} reached max_connections or buffer_memory."

      - alert: TidecastLoginsFailing
        expr: increase(tidecast_auth_failures_total[5m]) > 20
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is being sent wrong passwords."
