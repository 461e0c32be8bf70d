"""`tidecast status` as a script would use it. Node 5, a plain replica, is asked unless another is named."""
import json

from harness import tidecast

# Nodes report this often, so `status` soon notices one that has gone.
BRISK = {"timers.probe": "100ms"}


def status(lab, asked=5):
    return json.loads(tidecast("status", "--server", lab.address(asked), "--json").stdout)


def states(lab, asked=5):
    """By node: "serving", "unheard", or the reason for refusing."""
    return {node["node"]: node["reason"] or node["state"] for node in status(lab, asked)["nodes"]}


def can_stop(lab, node, asked=5):
    result = tidecast("status", "--server", lab.address(asked), "--can-stop", node, check=False)
    assert (result.returncode, result.stdout.split(".")[0]) in [(0, "Yes"), (2, "No")], result
    return result.returncode == 0
