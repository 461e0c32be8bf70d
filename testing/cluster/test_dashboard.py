"""Each query of the Grafana dashboard gives a number, when promtool runs it on two scrapes of a lab."""
import json
import re
import shutil
from pathlib import Path

from harness import NEEDS_ROOT, TIDECAST, eventually, run
from test_metrics import scrape
from test_sites import put_at_both, start_sites  # noqa: F401

DASHBOARD = json.loads((Path(__file__).parents[2] / "packaging/dashboard.json").read_text())
PANELS = DASHBOARD["panels"]
SITES_ROW = [panel["title"] for panel in PANELS].index("Two sites")


def scrape_all(lab):
    """Adds what Prometheus would: the labels of the target, and `up`."""
    samples = {}
    for node in range(6):
        for series, value in {**scrape(lab, node), "up": 1}.items():
            name, _, labels = series.rstrip("}").partition("{")
            samples[f'{name}{{job="tidecast",instance="node{node}",{labels}}}'] = value
    return samples


def must_find(target):
    """The query, and its parts that could be wrong without leaving it empty."""
    query = re.sub(r"\$__(rate_interval|range)\b", "2m", target["expr"])
    yield f"({query}) >= 0"  # Not NaN.
    for label in re.findall(r"{{(\w+)}}", target.get("legendFormat", "")):
        yield f"({query}) unless on ({label}) vector(0)"
    selectors = re.findall(r"\b(?:tidecast_\w+|up)\b(?:{.*?})?", query)
    yield from (selector.replace("!=", "=") for selector in selectors)
    for labels in re.findall(r"\b(?:by|on|without|ignoring) \((.*?)\)", query):
        for label in labels.split(","):
            yield from (f"{selector} unless on ({label}) vector(0)" for selector in selectors)


def check(panels, before, after, folder):
    series = [{"series": name, "values": f"{before.get(name, '_')} {value}"} for name, value in after.items()]
    queries = {query for panel in panels for each in panel.get("targets", []) for query in must_find(each)}
    assert queries
    checks = [{"expr": f"group({query})", "eval_time": "1m", "exp_samples": [{"labels": "{}", "value": 1}]}
              for query in sorted(queries)]
    (folder / "test.yml").write_text(json.dumps(
        {"tests": [{"interval": "1m", "input_series": series, "promql_expr_test": checks}]}))
    run(shutil.which("promtool") or TIDECAST.with_name("promtool"), "test", "rules", folder / "test.yml")


def test_the_queries_of_one_site_find_their_metrics(lab, tmp_path):
    before = scrape_all(lab)

    def after_some_work():
        with lab.client() as client:
            client.call("PUT", "k", "v")
        after = scrape_all(lab)
        grown = {name.split("{")[0] for name in before if after.get(name, 0) > before[name]}
        has_worked = {"tidecast_acknowledgement_seconds_count", "tidecast_lag_seconds_count"} <= grown
        return has_worked and any('role="primary"' in name for name in after) and after

    check(PANELS[:SITES_ROW], before, eventually(after_some_work), tmp_path)


@NEEDS_ROOT
def test_the_queries_of_two_sites_find_their_metrics_at_both(start_sites, tmp_path):  # noqa: F811
    live, warm, _ = start_sites()
    put_at_both(live, "k")
    for lab in (live, warm):
        def once_heard():
            samples = scrape_all(lab)
            return any(name.startswith("tidecast_site_silence_seconds{") for name in samples) and samples

        check(PANELS[SITES_ROW:], {}, eventually(once_heard), tmp_path)


def test_every_panel_is_built_in_and_uses_the_chosen_data_source():
    [variable] = DASHBOARD["templating"]["list"]
    assert (variable["type"], variable["query"]) == ("datasource", "prometheus")
    assert len({panel["id"] for panel in PANELS}) == len(PANELS)
    for panel in PANELS:
        if panel["type"] == "row":
            assert not panel["panels"], "the queries of a collapsed row would go untested"
        else:
            assert panel["type"] in ("stat", "timeseries")
            assert panel["datasource"] == {"type": "prometheus", "uid": "${%s}" % variable["name"]}
            assert len({target["refId"] for target in panel["targets"]}) == len(panel["targets"]) > 0
