# Copy ca.pem and read.token here from the cluster's folder, and list your nodes and Alertmanager.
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
    static_configs: [{targets: ["a:7402", "b:7402", "c:7402"]}]
  - job_name: jigsaw-mission
    scheme: https
    metrics_path: /v1/metrics/mission
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: read.token}
    static_configs: [{targets: ["a:7402", "b:7402", "c:7402"]}]
