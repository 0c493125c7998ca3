"""Evaluates the alerts of docs/monitoring.md with promtool."""

import json
import re
import subprocess
from pathlib import Path

MANUAL_PATH = Path(__file__).resolve().parents[2] / "docs" / "monitoring.md"


def find_firing_alerts(directory: Path, scrapes: list[str]) -> set[str]:
    """Returns the alerts that fire at the last of `scrapes`, which are one minute apart."""
    samples = [dict(re.findall(r"^(minitx_\S+) (\S+)$", text, re.MULTILINE)) for text in scrapes]
    series = [
        {"series": name, "values": " ".join(sample.get(name, "stale") for sample in samples)}
        for name in set().union(*samples) if "_bucket" not in name
    ]
    table = MANUAL_PATH.read_text().partition("| Alert | Expression |")[2].partition("\n\n")[0]
    alerts = dict(re.findall(r"^\| (.+?) \| `(.+)` \|$", table, re.MULTILINE))
    cases = [{"expr": expression, "eval_time": f"{len(scrapes) - 1}m", "exp_samples": []}
             for expression in alerts.values()]
    path = directory / "alert_test.json"
    path.write_text(json.dumps(
        {"tests": [{"interval": "1m", "input_series": series, "promql_expr_test": cases}]}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    output = result.stdout + result.stderr
    names = {name for name, expression in alerts.items() if json.dumps(expression) in output}
    assert output.count("got:") == len(names) and bool(names) == bool(result.returncode), output
    return names
