"""Measures onsale and cold reads on readers that have memory for a tenth of the records.

onsale first runs on its own records, with all of them in memory. The readers then get their limit,
and the further records are loaded. The times of cold reads include an HTTP request.
"""

import http.client
import json
import os
import random
import time
import urllib.parse

from .cluster import fetch_metric
from .workload import LOAD_FRACTION, format_outcomes, run_workload, start_measurement

RECORDS_AT_SCALE_1 = 40_000_000
EVENTS_AT_SCALE_1 = 600
SECTIONS_PER_EVENT = 100
MEMORY_BYTES_PER_RECORD = 158
READ_INTERVAL_SECONDS = 0.005


def add_arguments(parser):
    parser.add_argument("--data-scale", type=float, default=3, help="of all records; 1 is 40M (%(default)s)")
    parser.add_argument("--memory-share", type=float, default=0.1, help="of their size (%(default)s)")
    parser.add_argument("--read-count", type=int, default=2000, help="of cold reads (%(default)s)")
    parser.set_defaults(
        local_options="--shards 2 --gateways 3",
        bench_options="--scale 0.1 --clients 4096 --connections 3 --threads 3 --warm-up 30 --duration 60",
    )


def sum_metrics(cluster, name):
    return sum(fetch_metric(reader, name) for reader in cluster.find_nodes("reader"))


def restart_with_limit(cluster, arguments):
    data_bytes = arguments.data_scale * RECORDS_AT_SCALE_1 * MEMORY_BYTES_PER_RECORD
    limit_mib = round(arguments.memory_share * data_bytes / int(arguments.local_options["--shards"]) / 2**20)
    print(f"memory limit {limit_mib} MiB per reader")
    java_options = os.environ.get("SEALSTORE_JAVA_OPTIONS", "")
    os.environ["SEALSTORE_JAVA_OPTIONS"] = f"{java_options} -Dsealstore.readerMemoryLimitMiB={limit_mib}"
    cluster.stop_nodes()
    cluster.start_nodes()


def load_records(cluster, arguments):
    start_time = time.monotonic()
    options = {"--scale": arguments.data_scale, "--rate": 1, "--warm-up": 0, "--duration": 60}
    start_measurement(cluster, arguments.bench_options | options).kill()
    print(
        f"loaded in {time.monotonic() - start_time:.0f} s;"
        f" {fetch_metric(cluster.find_nodes('reader')[0], 'reader_evicted_partitions'):.0f}"
        " evicted partitions on the first reader"
    )


def measure_rate(cluster, arguments, title):
    lookup_count = sum_metrics(cluster, "reader_file_lookups_total")
    start_time = time.monotonic()
    report = run_workload(cluster, "onsale", arguments.bench_options)
    print(
        f"{title}: cold p99 {report['coldP99Millis']:.1f} ms, {format_outcomes(report)},"
        f" {sum_metrics(cluster, 'reader_file_lookups_total') - lookup_count:.0f} lookups,"
        f" {time.monotonic() - start_time:.0f} s with the audit"
    )
    return report


def time_read(connection, event, section):
    """Returns the milliseconds that the read of one seat takes."""
    key = {"table": "seat", "partitionKey": f"event-{event}/section-{section}", "sortKey": "row-01/seat-01"}
    start_time = time.perf_counter()
    connection.request("POST", "/v1/read", json.dumps({"keys": [key]}).encode(), {"Content-Type": "application/json"})
    response = connection.getresponse()
    body = response.read()
    if response.status != 200 or "value" not in json.loads(body)["records"][0]:
        raise SystemExit(f"a read failed with status={response.status}: {body}")
    return 1000 * (time.perf_counter() - start_time)


def format_percentiles(millis):
    ordered = sorted(millis)
    return f"p50 {ordered[len(ordered) // 2]:.1f} ms, p99 {ordered[len(ordered) * 99 // 100]:.1f} ms"


def measure_reads(cluster, arguments, title):
    """Reads each cold section once, and a resident one in between."""
    first_event = max(2, round(float(arguments.bench_options["--scale"]) * EVENTS_AT_SCALE_1))
    events = range(first_event, round(arguments.data_scale * EVENTS_AT_SCALE_1))
    sections = [(event, section) for event in events for section in range(SECTIONS_PER_EVENT)]
    url = urllib.parse.urlsplit(cluster.find_nodes("gateway")[0]["httpUrl"])
    connection = http.client.HTTPConnection(url.netloc)
    for _ in range(arguments.read_count):
        time_read(connection, 0, 0)
    lookup_count = sum_metrics(cluster, "reader_file_lookups_total")
    cold_millis, resident_millis = [], []
    for event, section in random.sample(sections, arguments.read_count):
        cold_millis.append(time_read(connection, event, section))
        resident_millis.append(time_read(connection, 0, 0))
        time.sleep(READ_INTERVAL_SECONDS)
    print(
        f"{title}: cold reads {format_percentiles(cold_millis)}"
        f" ({sum_metrics(cluster, 'reader_file_lookups_total') - lookup_count:.0f} lookups);"
        f" resident reads {format_percentiles(resident_millis)}"
    )


def run_benchmark(cluster, arguments):
    in_memory = measure_rate(cluster, arguments, "in memory")
    restart_with_limit(cluster, arguments)
    load_records(cluster, arguments)
    evicting = measure_rate(cluster, arguments, "with eviction")
    print(f"{evicting['commitsPerSecond'] / in_memory['commitsPerSecond']:.0%} of the rate in memory")
    measure_reads(cluster, arguments, "idle")
    options = {"--rate": round(LOAD_FRACTION * evicting["finishedVisitsPerSecond"]), "--duration": 3600}
    process = start_measurement(cluster, arguments.bench_options | options)
    measure_reads(cluster, arguments, f"at {LOAD_FRACTION:.0%} load")
    process.kill()
    print(f"{sum_metrics(cluster, 'reader_divergences_total'):.0f} reloads of diverged readers")
