"""Runs YCSB's core workloads with the unmodified client and its data integrity check."""

import collections

from .cluster import create_java_command, evaluate_shell, run_process
from .options import add_config_argument, add_selection_argument
from .table import Table

# The proportions of YCSB's files workloada to workloadf, which its jar does not contain. The
# workloads that insert come last.
WORKLOADS = {
    "a": "readproportion=0.5 updateproportion=0.5 requestdistribution=zipfian",
    "b": "readproportion=0.95 updateproportion=0.05 requestdistribution=zipfian",
    "c": "readproportion=1 requestdistribution=zipfian",
    "f": "readproportion=0.5 readmodifywriteproportion=0.5 requestdistribution=zipfian",
    "d": "readproportion=0.95 insertproportion=0.05 requestdistribution=latest",
    "e": "scanproportion=0.95 insertproportion=0.05 requestdistribution=zipfian maxscanlength=100",
}


def add_arguments(parser):
    add_selection_argument(parser, "workloads", WORKLOADS)
    add_config_argument(parser)
    for name, default, description in (
        ("--records", 1_000_000, "records of ten 100-byte fields"),
        ("--duration", 15, "maximum seconds per workload, including the start of the client"),
        ("--operations", 10_000_000, "maximum operations per workload"),
        ("--threads", 256, "of YCSB"),
    ):
        parser.add_argument(name, type=int, default=default, help=f"{description} (%(default)s)")
    parser.add_argument("--classpath", help="YCSB and the binding (built from this checkout)")


def parse_report(output):
    """Returns the measurements by name of each operation, from lines such as `[READ], Operations, 7`."""
    operations = collections.defaultdict(collections.Counter)
    for line in output.splitlines():
        if line.startswith("["):
            operation, name, value = line.split(", ")
            operations[operation.strip("[]").lower()][name] = float(value)
    operations.pop("cleanup", None)
    return operations


def print_report(table, workload, operations):
    """YCSB exits with 0 after errors, so this fails unless every operation returned OK."""
    failure_count = sum(
        count
        for measurements in operations.values()
        for name, count in measurements.items()
        if name.startswith("Return=") and name != "Return=OK"
    )
    verified_count = operations.pop("verify", {}).get("Return=OK", 0)
    latencies = ", ".join(
        f"{operation} {measurements['50thPercentileLatency(us)'] / 1000:.1f}"
        f" / {measurements['99thPercentileLatency(us)'] / 1000:.1f}"
        for operation, measurements in operations.items()
        if "99thPercentileLatency(us)" in measurements
    )
    rate = operations["overall"]["Throughput(ops/sec)"]
    table.print_row(workload, round(rate), round(verified_count), round(failure_count), latencies)
    if failure_count or not any(measurements["Return=OK"] for measurements in operations.values()):
        raise SystemExit(f"workload={workload} failed")


def run_benchmark(cluster, arguments):
    command = create_java_command(
        arguments.classpath or evaluate_shell("build_tool_classpath sealstore-ycsb"),
        *("-XX:+UseParallelGC", "-Xmn512m", "-Dslf4j.internal.verbosity=ERROR", "site.ycsb.Client"),
        *("-db", "io.sealstore.ycsb.SealstoreBinding", "-threads", arguments.threads),
        *("-p", f"sealstore.config={cluster.config_file}"),
    )
    table = Table(8, "Workload", "Operations/s", "Verified reads", "Errors", "p50 / p99 ms")

    def run_phase(workload, phase, properties):
        properties = (
            f"workload=site.ycsb.workloads.CoreWorkload recordcount={arguments.records}"
            " dataintegrity=true hdrhistogram.percentiles=50,99 readproportion=0 updateproportion=0"
            f" {properties}"
        )
        options = [word for value in properties.split() for word in ("-p", value)]
        print_report(table, workload, parse_report(run_process([*command, phase, *options])))

    run_phase("load", "-load", "")
    limits = f"operationcount={arguments.operations} maxexecutiontime={arguments.duration}"
    for workload in arguments.workloads:
        run_phase(workload, "-t", f"{limits} {WORKLOADS[workload]}")
