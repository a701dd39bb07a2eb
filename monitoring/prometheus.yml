# Scrapes the devnet in the repository's root. For another network, name its targets file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: buttonwood
    file_sd_configs:
      - files: [../.devnet/operator/prometheus-targets.json]
    relabel_configs:
      - { source_labels: [node], target_label: instance }
      - { regex: node, action: labeldrop }
