# Prometheus's rules for what `farlist metrics` serves. docs/monitoring.md says what to do about each.
# A critical alert is one for which `farlist status --health` says "failing", and a warning "at risk".
groups:
  - name: farlist
    rules:
      - alert: FarlistNotScraped
        expr: up{job="farlist"} == 0 or absent(up{job="farlist"})
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The job farlist gets no metrics, so no other alert can fire."}

      - alert: FarlistDataLost
        expr: farlist_homes_lost > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} homes have no copy left."}

      # A move or a failover leaves a home without a mirror for moments.
      - alert: FarlistFailing
        expr: farlist_problems{level="failing", code!~"homes_lost|etcd_alarm"}
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.code }}: calls fail, or the next failure can lose entries."}

      - alert: FarlistEtcdAlarm
        expr: farlist_etcd_alarm == 1
        labels: {severity: critical}
        annotations: {summary: "etcd has raised the alarm {{ $labels.alarm }}."}

      - alert: FarlistNodeDown
        expr: farlist_node_down_since_timestamp_seconds
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            Node {{ $labels.node }} of machine {{ $labels.machine }} is
            down{{ if $value }} since {{ $value | humanizeTimestamp }}{{ end }}.

      - alert: FarlistJanitorDown
        expr: farlist_janitor_up == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Janitor {{ $labels.janitor }} on {{ $labels.host }} is down."}

      - alert: FarlistEtcdMemberDown
        expr: farlist_etcd_member_up == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The etcd member {{ $labels.member }} does not serve."}

      - alert: FarlistAtRisk
        expr: farlist_problems{level="at_risk", code!~"node_down|janitor_down|etcd_member_down"}
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.code }}: the cluster serves, but a reserve is used up."}
