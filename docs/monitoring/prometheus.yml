# A Prometheus for one operator. The targets are the `monitor` addresses in its operator.toml.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  # One rule goes by this name.
  - job_name: bulkhead
    static_configs:
      - targets: ["127.0.0.1:9790", "127.0.0.1:9791"]
