"""Prints the queries of a Grafana dashboard as a Prometheus rule file."""

import json
import sys
from pathlib import Path


def print_rules(dashboard_path: Path) -> None:
    dashboard = json.loads(dashboard_path.read_text().replace("$__rate_interval", "1m"))
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    rules = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(queries)]
    print(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))


if __name__ == "__main__":
    print_rules(Path(sys.argv[1]))
