# Copy or link ca.pem, read.token and prometheus-targets.json here from the cluster's folder, and name your Alertmanager.
# Keep refresh_interval at 1s: Prometheus sees no change through a link, and would send a revoked node the new token.
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yml]
alerting:
  alertmanagers: [{static_configs: [{targets: ["alertmanager:9093"]}]}]
scrape_configs:
  - job_name: jigsaw
    scheme: https
    metrics_path: /v1/metrics
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: read.token}
    file_sd_configs: [{files: [prometheus-targets.json], refresh_interval: 1s}]
  - job_name: jigsaw-mission
    scheme: https
    metrics_path: /v1/metrics/mission
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: read.token}
    file_sd_configs: [{files: [prometheus-targets.json], refresh_interval: 1s}]
