# Scrapes an origin and a seeder on this machine. List your own under `targets`.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: patchswarm
    static_configs:
      - targets: ["127.0.0.1:7480", "127.0.0.1:7471"]
