"""An import must not report success after a change of the log has discarded its earlier batches."""

import json
import shutil
import subprocess
import sys
import time

from backup_cluster import (
    DISTRIBUTION_DIRECTORY,
    WORK_DIRECTORY,
    Cluster,
    SetupError,
    create_environment,
    create_key,
    print_step,
    run_main,
    wait_until,
)

HALF_COUNT = 40_000


def write_rows(process, first_index):
    rows = (
        create_key("seat", f"event-{index}") | {"value": "x" * 200}
        for index in range(first_index, first_index + HALF_COUNT)
    )
    try:
        process.stdin.write("".join(json.dumps(row) + "\n" for row in rows))
        process.stdin.flush()
    except BrokenPipeError:
        pass


def count_records(cluster):
    output_file = WORK_DIRECTORY / f"export-{time.monotonic_ns()}.jsonl"
    return int(
        cluster.run_command("export", "seat", "--to", output_file, "--allow-empty")["recordCount"]
    )


def run_scenario(is_control):
    is_restore = "--restore" in sys.argv
    east = Cluster("east", 7400).bootstrap_cluster()
    options = []
    if is_restore:
        east.put_record(create_key("event", "1"), "open")
        east.run_command("backup", "--to", WORK_DIRECTORY / "backup")
    else:
        west = Cluster("west", 7500).bootstrap_cluster("--for-standby")
        west.run_command("standby", "start", "--primary", east.config_file, "--timeout", 120)
        west.stop_processes()
        options = ["--standby-config", west.config_file]
    process = subprocess.Popen(
        [
            DISTRIBUTION_DIRECTORY / "bin/sealstore",
            "import",
            "--config",
            east.config_file,
            *options,
            "--from",
            "-",
            "--json",
        ],
        env=create_environment(),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    write_rows(process, 0)
    time.sleep(3)
    committed_count = count_records(east)
    print_step(f"the running import has committed record_count={committed_count}")
    if committed_count == 0:
        raise SetupError("the import has committed no batch")

    if is_restore:
        cluster = east
        east.stop_processes()
        if is_control:
            east.start_nodes()
        else:
            shutil.rmtree(east.directory / "data")
            east.bootstrap_cluster("--for-restore").run_command(
                "restore", "--from", WORK_DIRECTORY / "backup"
            )
    else:
        cluster = west
        if not is_control:
            east.stop_processes()
        west.start_nodes()
        wait_until("west runs", lambda: west.send_request("GET", "/health")[0] == 200)
        west.run_command(
            "standby",
            "promote",
            *([] if is_control else ["--force", "--confirm-primary-stopped"]),
            "--timeout",
            120,
        )
    time.sleep(5)
    write_rows(process, HALF_COUNT)
    output = process.communicate(timeout=200)[0]
    record_count = count_records(cluster)
    print_step(
        f"the import has exit_code={process.returncode} output={' '.join(output.split())}; the table has record_count={record_count}"
    )
    if process.returncode == 0 and record_count != 2 * HALF_COUNT:
        return f"the import reports success for {2 * HALF_COUNT} records, but the table has record_count={record_count}"
    return None


run_main(run_scenario)
