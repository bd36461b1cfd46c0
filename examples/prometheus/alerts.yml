# The monitor's own health. Breaches page through `jigsaw alerts add`, which misses none between scrapes.
groups:
  - name: jigsaw
    rules:
      - alert: JigsawNodeDown
        expr: up{job="jigsaw"} == 0
        for: 1m
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: JigsawShardUnavailable
        expr: max by (shard) (jigsaw_shard_available) == 0
        for: 30s
        annotations: {summary: "No node reaches shard {{ $labels.shard }}, so its places are not judged"}
      - alert: JigsawNodeNotReady
        expr: jigsaw_ready == 0
        for: 5m
        annotations: {summary: "{{ $labels.instance }} has not caught up; /v1/ready says what it lacks"}
      - alert: JigsawShortOfCopies
        expr: jigsaw_squads_short_of_copies > 0
        for: 5m
        annotations: {summary: "Squads on {{ $labels.instance }} have fewer than three copies"}
      - alert: JigsawDiskFilling
        expr: jigsaw_disk_days_left < 3 or jigsaw_disk_full == 1
        annotations: {summary: "The disk of {{ $labels.instance }} is full, or will be within three days"}
      - alert: JigsawNodeShortOfResources
        expr: jigsaw_short_of_resources == 1
        annotations: {summary: "{{ $labels.instance }} lacks open files, memory or threads; jigsaw status names the limit to raise"}
      - alert: JigsawTierBehind
        expr: jigsaw_tier_behind_seconds >= 1
        for: 2m
        annotations: {summary: "The tier {{ $labels.tier }} is behind with the work of {{ $labels.instance }}; jigsaw status says whether it is catching up"}
      - alert: JigsawNodeClockOff
        expr: abs(jigsaw_node_clock_offset_seconds) >= 1
        for: 1m
        annotations: {summary: "The clock of {{ $labels.instance }} is off"}
      - alert: JigsawAgentProblems
        expr: max by (cause) (jigsaw_agents_with_problem) > 0
        annotations: {summary: "Agents' input is faulted as {{ $labels.cause }}; jigsaw status names them"}
      - alert: JigsawGatewayDeaf
        expr: max by (gateway) (jigsaw_gateway_hears_broker) == 0
        for: 30s
        annotations: {summary: "The gateway {{ $labels.gateway }} is silent, or does not hear its broker"}
