"""Runs sealstore commands on a temporary local cluster, for the benchmark scripts."""

import contextlib
import json
import subprocess
import tempfile
from pathlib import Path

SEALSTORE = Path(__file__).resolve().parent.parent / "bin" / "sealstore"


def run_sealstore(*arguments):
    result = subprocess.run([SEALSTORE, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(result.stderr + result.stdout[:1000])
    return result.stdout


@contextlib.contextmanager
def start_cluster(*options):
    """Yields the cluster file of a new cluster, and then stops and deletes the cluster."""
    with tempfile.TemporaryDirectory(prefix="sealstore-benchmark-", dir="/var/tmp") as directory:
        try:
            run_sealstore("local", "start", "--dir", directory, *options)
            yield Path(directory) / "cluster.toml"
        finally:
            run_sealstore("local", "stop", "--dir", directory)


def get_status(config_file):
    return json.loads(run_sealstore("status", "--config", config_file, "--json"))


def meets_objective(second):
    return (
        second["commitCount"] > 0
        and second["coldP99Millis"] <= 25
        and second["hotP99Millis"] <= 50
        and second["p999Millis"] <= 250
    )
