"""A backup of a cluster that awaits its restore covers nothing, so it must not restore an empty store."""

from backup_cluster import WORK_DIRECTORY, Cluster, SetupError, create_key, print_step, run_main

SALE = {
    "puts": [{"key": create_key("seat", "event-1"), "value": "sold"}],
    "idempotencyKey": "payment-1",
}


def run_scenario(is_control):
    source = Cluster("source", 7400).bootstrap_cluster()
    source.commit_writes(SALE)
    source.run_command("backup", "--to", WORK_DIRECTORY / "monday")
    source.stop_processes()

    target = Cluster("target", 7500).bootstrap_cluster("--for-restore")
    if is_control:
        target.run_command("restore", "--from", WORK_DIRECTORY / "monday")
    report = target.run_command("backup", "--to", WORK_DIRECTORY / "tuesday", is_checked=False)
    print_step(f"scheduled backup: {report}")
    export = target.run_command(
        "export",
        "seat",
        "--from-log",
        "--allow-empty",
        "--to",
        WORK_DIRECTORY / "seats.jsonl",
        is_checked=False,
    )
    print_step(f"export --from-log: {export}")
    if is_control:
        target.stop_processes()
        target = Cluster("second-target", 7600).bootstrap_cluster("--for-restore")

    result = target.run_command("restore", "--from", WORK_DIRECTORY / "tuesday", is_checked=False)
    print_step(f"restore of the newest backup: {result}")
    if result["exitCode"] == 0:
        status, reply = target.post_request("commit", SALE)
        print_step(f"repeat of the payment: status={status} {reply}")
        if status == 200 and not reply["duplicate"]:
            return f"restore accepts a backup with ranges={report['ranges']}, and the payment commits again"
    elif is_control:
        raise SetupError("the restore has failed")
    if export["exitCode"] == 0 and export["recordCount"] == 0:
        return "export --from-log returns the empty table of a cluster that awaits its restore"
    return None


run_main(run_scenario)
