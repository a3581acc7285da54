"""A suspended restore must not overwrite a cluster in which a later restore has finished."""

import json
import os
import signal
import time
from pathlib import Path

from backup_cluster import WORK_DIRECTORY, Cluster, SetupError, create_key, print_step, run_main

SEAT_COUNT = 100
FILLER_COUNT = 300_000
SEATS = [create_key("seat", "event-1", f"seat-{index}") for index in range(SEAT_COUNT)]


def has_open_file(process, name):
    try:
        return any(
            os.readlink(link).endswith(name) for link in Path(f"/proc/{process.pid}/fd").iterdir()
        )
    except OSError:
        return False


def run_scenario(is_control):
    source = Cluster("source", 7400).bootstrap_cluster()
    import_file, backup_directory = WORK_DIRECTORY / "records.jsonl", WORK_DIRECTORY / "backup"
    rows = [seat | {"value": "free"} for seat in SEATS]
    rows += [
        create_key("filler", str(index)) | {"value": "x" * 20} for index in range(FILLER_COUNT)
    ]
    import_file.write_text("".join(json.dumps(row) + "\n" for row in rows))
    source.run_command("import", "--from", import_file)
    source.run_command("backup", "--to", backup_directory, "--no-verify")
    source.stop_processes()

    target = Cluster("target", 7500).bootstrap_cluster(*([] if is_control else ["--for-restore"]))
    first_restore = target.start_process("first-restore", "restore", "--from", backup_directory)
    while not has_open_file(first_restore, "log-000000"):
        if first_restore.poll() is not None:
            raise SetupError("the first restore has ended: " + target.read_log("first-restore"))
        time.sleep(0.002)
    first_restore.send_signal(signal.SIGSTOP)
    print_step("the first restore is suspended while it reads the backup")

    print_step(f"second restore: {target.run_command('restore', '--from', backup_directory)}")
    for seat in SEATS:
        target.commit_writes(
            {
                "conditions": [{"key": seat, "value": "free"}],
                "puts": [{"key": seat, "value": "sold"}],
            }
        )
    print_step(f"the restored cluster has acknowledged sale_count={SEAT_COUNT}")

    first_restore.send_signal(signal.SIGCONT)
    exit_code = first_restore.wait(200)
    print_step(
        f"the first restore has exit_code={exit_code}: {target.read_log('first-restore')[-500:]}"
    )
    status, reply = target.post_request("read", {"keys": SEATS})
    print_step(f"the read has status={status} {reply if status != 200 else ''}")
    if status == 200:
        free_count = sum(record.get("value") != "sold" for record in reply["records"])
        return f"free_count={free_count} sold seats are free again" if free_count else None
    if status != 400:
        raise SetupError(f"the read has status={status}")
    result = target.run_command("restore", "--from", backup_directory, is_checked=False)
    print_step(f"third restore, as the error advises: {result}")
    status, reply = target.post_request("read", {"keys": SEATS})
    free_count = sum(record.get("value") != "sold" for record in reply.get("records", []))
    return f"the first restore has fenced the live cluster; after the advised repeat, free_count={free_count} sold seats are free"


run_main(run_scenario)
