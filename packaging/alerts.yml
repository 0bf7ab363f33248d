# Prometheus alert rules. They expect the job `ridgeline`, scraped every 5 s from the /targets.json
# that `ridgeline watch` serves.

groups:
  - name: ridgeline
    interval: 5s
    rules:
      - alert: RidgelineNodeDown
        expr: up{job="ridgeline"} == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/no-delivery.md
          summary: "{{ $labels.node }} does not answer"

      - alert: RidgelineNoEdgeServes
        expr: absent(ridgeline_unhealthy_seconds{role="edge"} == 0 unless ridgeline_drained == 1)
        for: 5s
        labels: { severity: page }
        annotations:
          runbook: docs/runbooks/no-delivery.md
          summary: Every edge is down, unhealthy or drained. `ridgeline status` says why

      - alert: RidgelineNodeUnhealthy
        expr: ridgeline_unhealthy_seconds > 300 or ridgeline_degraded_seconds > 300
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/no-delivery.md
          summary: "{{ $labels.node }} has not been healthy for {{ $value | humanizeDuration }}. Its /healthz says why"

      - alert: RidgelineOnlyCachedFiles
        expr: count by (region, role) (ridgeline_relay_lost_groups > 0)
        for: 10s
        labels: { severity: page }
        annotations:
          runbook: docs/runbooks/no-delivery.md
          summary: "{{ $value }} {{ $labels.role }} nodes in {{ $labels.region }} reach no parent for some files, and can serve only cached copies of those"

      - alert: RidgelineGroupWithoutOrigins
        expr: max(ridgeline_registry_stranded_publishers) > 0
        for: 10s
        labels: { severity: page }
        annotations:
          runbook: docs/guides/change-nodes.md
          summary: "{{ $value }} publishers have live names in a group that has no origin left"

      # The ports count in different units, so each is a share of its own requests.
      - alert: RidgelineRequestsFailing
        expr: >-
          sum by (region) (rate(ridgeline_http_responses_total{status=~"50[34]"}[30s]))
          / sum by (region) (rate(ridgeline_http_responses_total{status!~"4.."}[30s])) > 0.05
          or sum by (region) (rate(ridgeline_relay_refusals_total{role="edge", reason="unavailable"}[30s]))
          / sum by (region) (rate(ridgeline_serve_asks_total{role="edge"}[30s])) > 0.05
        for: 10s
        labels: { severity: page }
        annotations:
          runbook: docs/runbooks/no-delivery.md
          summary: "Over a twentieth of players' requests in {{ $labels.region }} fail"

      - alert: RidgelinePastCapacity
        expr: rate(ridgeline_serve_turned_away_total[30s]) > 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/no-delivery.md
          summary: "{{ $labels.node }} turns away {{ $value | humanize }} new downloads a second"

      - alert: RidgelineNoLeader
        expr: absent(ridgeline_registry_leader == 1)
        for: 10s
        labels: { severity: page }
        annotations:
          runbook: docs/runbooks/registry-down.md
          summary: The registry has no leader, so nothing can be published, moved or retired

      - alert: RidgelineFewWitnesses
        expr: max(ridgeline_witness_can_acknowledge and ridgeline_witness_panel > 0) == 0
        for: 10s
        labels: { severity: page }
        annotations:
          runbook: docs/runbooks/registry-down.md
          summary: Too few witnesses run to acknowledge a change or a revocation. Delivery may stop with the next failure

      - alert: RidgelineRegistryDegraded
        expr: count(up{job="ridgeline", role="registry"} == 0) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          runbook: docs/runbooks/registry-down.md
          summary: "Registry replicas down: {{ $value }}. Losing the majority stops publishing"

      - alert: RidgelineRegistryInDoubt
        expr: ridgeline_registry_in_doubt == 1
        for: 5s
        labels: { severity: page }
        annotations:
          runbook: docs/runbooks/registry-down.md
          summary: "{{ $labels.node }} signs nothing: its index is damaged or its state differs from another replica's"

      - alert: RidgelineRegistryRebuilt
        expr: increase(ridgeline_registry_rebuilds_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/failing-disk.md
          summary: "{{ $labels.node }} had to mend its state ({{ $labels.reason }}); check its disk and memory"

      # Rounds come twice a second, and a lease lasts 8 s.
      - alert: RidgelineLeaseAgeing
        expr: ridgeline_follower_lease_age_seconds > 3 and ridgeline_follower_leased == 1
        for: 15s
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/no-delivery.md
          summary: "{{ $labels.node }} gets its bulletins late"

      - alert: RidgelineLeasesLapsed
        expr: avg by (region, role) (ridgeline_follower_leased) < 0.9
        for: 15s
        labels: { severity: page }
        annotations:
          runbook: docs/runbooks/no-delivery.md
          summary: "Over a tenth of the {{ $labels.role }} nodes in {{ $labels.region }} have no lease"

      - alert: RidgelineCatalogueBehind
        expr: min_over_time(ridgeline_follower_catalogue_lag[2m]) > 0
        for: 3m
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/failing-disk.md
          summary: "{{ $labels.node }} cannot serve the newest names"

      - alert: RidgelineUnderReplicatedTrees
        # A far origin always lacks the last few while publishing goes on.
        expr: >-
          ridgeline_under_replicated_trees > 0
          unless ridgeline_origin_whole_entries >= ridgeline_follower_catalogue_entries offset 2m
        for: 15m
        labels: { severity: page }
        annotations:
          runbook: docs/runbooks/failing-disk.md
          summary: "{{ $labels.node }} still lacks {{ $value }} trees"

      - alert: RidgelineOriginFilling
        expr: ridgeline_origin_free_bytes < 0.1 * ridgeline_origin_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/failing-disk.md
          summary: "{{ $labels.node }} has room for under a tenth more than it holds"

      # Only a member's credential can get a forgery as far as a signature or hash check.
      - alert: RidgelineParentShunned
        expr: max_over_time(ridgeline_relay_shunned_parents[5m]) > 0
        labels: { severity: page }
        annotations:
          runbook: docs/runbooks/stolen-node.md
          summary: "A parent sent {{ $labels.node }} forgeries. Its log names the parent"

      - alert: RidgelineFlood
        expr: sum by (node) (rate(ridgeline_filter_drops_total[30s])) > 10000
        for: 30s
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/flood.md
          summary: "The filter drops {{ $value | humanize }} packets a second for {{ $labels.node }}"

      - alert: RidgelineFloodWithoutXdp
        expr: >-
          sum by (node) (rate(ridgeline_filter_host_tcp_total{event!="segment"}[30s])) > 10000
          and on (node) ridgeline_filter_xdp == 0
        for: 30s
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/flood.md
          summary: "The host of {{ $labels.node }} is flooded with TCP. The node's log says why it has no XDP filter"

      - alert: RidgelineConnectionFlood
        expr: rate(ridgeline_data_accepted_total[30s]) > 3000 or rate(ridgeline_http_accepted_total[30s]) > 3000
        for: 30s
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/flood.md
          summary: "{{ $labels.node }} accepts {{ $value | humanize }} new connections a second"

      - alert: RidgelineFalseNameFlood
        expr: >-
          sum by (node) (rate(ridgeline_relay_refusals_total{reason=~"not_found|past_end"}[30s])) > 1000
          or sum by (node) (rate(ridgeline_http_responses_total{status="404"}[30s])) > 1000
        for: 30s
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/flood.md
          summary: "{{ $labels.node }} is asked for {{ $value | humanize }} names a second that do not exist"

      - alert: RidgelineBots
        expr: rate(ridgeline_serve_excess_asks_total[30s]) > 1000 or ridgeline_serve_debtors > 1000
        for: 30s
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/flood.md
          summary: "{{ $labels.node }} holds back bots that ask for what they do not use"

      - alert: RidgelineFetchesFailing
        expr: sum by (node, reason) (rate(ridgeline_relay_drops_total[1m])) > 10
        for: 2m
        labels: { severity: ticket }
        annotations:
          runbook: docs/runbooks/no-delivery.md
          summary: "{{ $labels.node }} cannot get segments from its parents: {{ $labels.reason }}"

      - alert: RidgelineCertificateExpiring
        expr: (ridgeline_http_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        for: 5m
        labels: { severity: ticket }
        annotations:
          runbook: docs/guides/http.md
          summary: "The HTTPS certificate of {{ $labels.node }} has less than a week left"

      - alert: RidgelineQuotaNearlyFull
        expr: >-
          max by (publisher, quota) (ridgeline_registry_quota_used_percent) >= 80
          or max by (publisher, quota) (ridgeline_origin_quota_used_percent) >= 80
        labels: { severity: ticket }
        annotations:
          runbook: docs/guides/quotas.md
          summary: "{{ $labels.publisher }} has used {{ $value }}% of what one of its keys may of the quota of {{ $labels.quota }}. See `ridgeline publisher list`"
