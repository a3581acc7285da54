"""Usage: import_beside_overwrites.py DISTRIBUTION

Imports five times a reader's memory beside overwrites and exports, and compares all with an exact
model. It prints the import's duration, the slowest commit and the reader's peak memory.
"""

import json
import random
import threading
import time
import urllib.request

from standby_cluster import ENVIRONMENT, Cluster, Workload, compute_digest, run_scenario

MEMORY_MIB = 40
ROW_COUNT = 200_000
MEMORY_METRIC = "sealstore_reader_used_bytes "


def write_rows(input_file):
    """Returns the state that an export must have."""
    state = {}
    with input_file.open("w") as output:
        for index in range(ROW_COUNT):
            value, partition_key = random.randbytes(500).hex(), str(index // 20)
            row = {"table": "bulk", "partitionKey": partition_key, "sortKey": str(index)}
            output.write(json.dumps(row | {"value": value}) + "\n")
            key = ("record", partition_key.encode(), str(index).encode())
            state[key] = (compute_digest(value.encode()), 0)
    return state


def sample_memory(cluster, samples):
    url = f"http://127.0.0.1:{cluster.nodes['reader-0-0']['port'] + 1}/metrics"
    while True:
        with urllib.request.urlopen(url) as response:
            lines = response.read().decode().splitlines()
        samples += [float(line.split()[1]) for line in lines if line.startswith(MEMORY_METRIC)]
        time.sleep(0.2)


def run_test(distribution, directory, _):
    ENVIRONMENT["SEALSTORE_JAVA_OPTIONS"] += f" -Dsealstore.readerMemoryLimitMiB={MEMORY_MIB}"
    cluster = Cluster(
        distribution, directory / "cluster", tolerance=0, replica_count=1, gateway_count=1
    ).start_nodes()
    expected_state, samples, exports = write_rows(directory / "rows.jsonl"), [], []
    threading.Thread(target=sample_memory, args=(cluster, samples), daemon=True).start()
    workload = Workload(cluster, thread_count=4).start_threads()
    start_seconds = time.monotonic()
    process = cluster.start_process("import", "import", "--from", directory / "rows.jsonl")
    while process.poll() is None:
        exports.append(cluster.export_table("data"))
    import_seconds = time.monotonic() - start_seconds
    workload.stop_threads()
    for position, state in [*exports, cluster.export_table("data")]:
        workload.check_state("export", position, state)
    if process.returncode or cluster.export_table("bulk")[1] != expected_state:
        workload.violations.append(("import", cluster.read_log("import")[-600:]))
    max_seconds = max(row["end_seconds"] - row["start_seconds"] for row in workload.commits)
    return int(bool(workload.violations)), (
        f"import_seconds={import_seconds:.0f} commit_count={len(workload.commits)}"
        f" max_commit_seconds={max_seconds:.1f} memory_share={max(samples) / MEMORY_MIB / 2**20:.2f}"
        f" violations={workload.violations} errors={cluster.list_logged_errors()[:3]}"
    )


run_scenario(run_test)
