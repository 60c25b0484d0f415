# Prometheus rules for nodes scraped as the job "tierswap". The codes are those of docs/runbook.md.
groups:
  - name: tierswap
    rules:
      - alert: TierswapNodeDown
        expr: up{job="tierswap"} == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer. See HOST_DOWN, POOL_NODE_DOWN or ETCD_DOWN."

      - alert: TierswapNodeNotServing
        expr: tierswap_serving == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is still recovering, or its disk has failed. See HOST_RECOVERING, HOST_DISK_FAILED, POOL_NODE_CATCHING_UP or POOL_DISK_FAILED."

      - alert: TierswapEtcdLeaderless
        expr: etcd_server_has_leader{job="tierswap"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no leader. See ETCD_DOWN."

      - alert: TierswapGuestsBlocked
        expr: tierswap_blocked_vms > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Guests of {{ $labels.instance }} lack {{ $labels.resource }}. See OUT_OF_QUOTA, OUT_OF_ROOM or WAITING_FOR_POOL."

      - alert: TierswapNoThirdRecord
        expr: tierswap_lacks_third_record > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} can change no page in the pool. See NO_THIRD_RECORD."

      - alert: TierswapNoLease
        expr: tierswap_awaits_lease > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Swap disks of {{ $labels.instance }} wait for etcd or the pool. See NO_LEASE."

      - alert: TierswapGuestCutOff
        expr: tierswap_cut_off_guests > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "A guest of {{ $labels.instance }} cannot reach its daemon. See GUEST_CUT_OFF."

      - alert: TierswapGuestPaused
        expr: tierswap_paused_guests > 0
        labels: {severity: page}
        annotations:
          summary: "QEMU has paused a guest of {{ $labels.instance }} on a swap disk's error. See GUEST_PAUSED."

      - alert: TierswapPageUnreadable
        expr: tierswap_unreadable_guests > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "A guest of {{ $labels.instance }} waits for a damaged page. See PAGE_UNREADABLE."

      - alert: TierswapGuestsStalled
        expr: max_over_time(tierswap_stalled_vms{resource!~"memory|local_nvm"}[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Guests of {{ $labels.instance }} keep waiting for lack of {{ $labels.resource }}. See STALLED."

      # A host with `vm_metrics = false` names no VM.
      - alert: TierswapVmThrashing
        expr: >
          max_over_time(tierswap_vm_thrashing[1m]) > 0
          or on (instance) max by (instance) (max_over_time(tierswap_stalled_vms{resource=~"memory|local_nvm"}[1m])) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: '{{ or $labels.domain "A VM that `tierswap status` names" }}{{ with $labels.uuid_prefix }} (UUID {{ . }}-...){{ end }} thrashes on {{ $labels.instance }}. See THRASHING.'

      - alert: TierswapWriteBudgetSpent
        expr: max_over_time(tierswap_throttled_vms{limit="write_budget"}[1m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} slows its heaviest writers. See WRITE_BUDGET_SPENT."

      - alert: TierswapMeanStall
        expr: >
          rate(tierswap_wait_seconds_total[5m]) / avg_over_time(tierswap_vms[5m]) > 0.05
          unless on (instance) sum by (instance) (max_over_time(tierswap_stalled_vms{resource="memory"}[5m])) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The guests of {{ $labels.instance }} wait {{ $value | humanizePercentage }} of the time. See STALLING."

      - alert: TierswapPagesLost
        expr: increase(tierswap_lost_reads_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A guest of {{ $labels.instance }} needed a lost page. See PAGES_LOST."

      - alert: TierswapRefusals
        expr: increase(tierswap_refused_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses swap-outs. See REFUSALS."

      - alert: TierswapPoolUnreachable
        expr: tierswap_reachable_pool_nodes < scalar(count(tierswap_pool_capacity_bytes)) - 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} misses two or more pool nodes. See POOL_UNREACHABLE."

      - alert: TierswapSingleCopies
        expr: tierswap_pool_single_copy_bytes > 0
        for: 1h
        labels: {severity: page}
        annotations:
          summary: "Repair has not finished on {{ $labels.instance }}. See SINGLE_COPIES."

      - alert: TierswapPoolFilling
        expr: tierswap_pool_used_bytes / tierswap_pool_capacity_bytes > 0.85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizePercentage }} full. See POOL_FILLING."

      - alert: TierswapHostFilling
        expr: tierswap_local_record_bytes / tierswap_local_room_bytes > 0.97
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The NVM of {{ $labels.instance }} is full. See HOST_FILLING."

      - alert: TierswapMemoryOverpromised
        expr: tierswap_memory_promised_bytes > tierswap_memory_capacity_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The guests of {{ $labels.instance }} need more DRAM than it has. See MEMORY_OVERPROMISED."

      - alert: TierswapCorruption
        expr: increase(tierswap_corruptions_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found corrupt bytes. See CORRUPTION."

      - alert: TierswapCertificateExpiring
        expr: tierswap_certificate_expiry_timestamp_seconds - time() < 31 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. See CERTIFICATE_EXPIRING."

      - alert: TierswapRevocationMissed
        expr: tierswap_revoked_certificates < scalar(max(tierswap_revoked_certificates))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} still accepts a key that was revoked. Run `tierswap keys publish`, and read its log."

      - alert: TierswapWear
        expr: rate(tierswap_pingpong_bytes_total[30m]) / rate(tierswap_nvm_written_bytes_total[30m]) > 0.05
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} moves pages back and forth. See WEAR."
