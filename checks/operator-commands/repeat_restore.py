"""Kills and suspends restores of two backups, and resumes them beside and after their repeats.

Usage: repeat_restore.py DISTRIBUTION [seconds=240] [seed=1]
"""

import json
import random
import signal
import subprocess
import sys
import time

from standby_cluster import Cluster, Workload, print_line, run_scenario

OPTIONS = dict(argument.split("=") for argument in sys.argv[2:] if "=" in argument)


def create_backups(distribution, work_directory):
    """Returns the expected state of table=data for each backup directory."""
    cluster = Cluster(distribution, work_directory / "source", is_single_node=True).start_nodes()
    states = {}
    for name in ("first", "second"):
        workload = Workload(cluster, delay_seconds=0).start_threads()
        with open(work_directory / "rows.jsonl", "w") as rows_file:
            for index in range(40_000):
                row = {"table": "data", "partitionKey": f"row-{random.randrange(80_000)}"}
                row |= {"counter": index} if index % 9 == 0 else {"value": name * 50}
                rows_file.write(json.dumps(row) + "\n")
        cluster.run_tool("import", "--from", work_directory / "rows.jsonl")
        workload.stop_threads()
        cluster.run_tool("backup", "--to", work_directory / name)
        states[work_directory / name] = cluster.export_table("data")[1]
    cluster.delete_cluster()
    return states


def run_round(cluster, states, generator):
    """Returns a description of the violation, or None."""
    cluster.start_node("node-1")
    cluster.run_tool("bootstrap", *generator.choice([[], ["--for-restore"], ["--for-restore"]]))
    commands = []
    for index in range(generator.randint(2, 3)):
        directory = generator.choice(list(states))
        process = cluster.start_process(f"restore-{index}", "restore", "--from", directory)
        commands.append((directory, process))
        try:
            process.wait(generator.uniform(1, 6))
        except subprocess.TimeoutExpired:
            process.send_signal(generator.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP]))
        if generator.random() < 0.25:
            cluster.stop_node("node-1")
            cluster.start_node("node-1")
    directory = generator.choice(list(states))
    process = cluster.start_process("restore-last", "restore", "--from", directory)
    commands.append((directory, process))
    time.sleep(generator.choice([2, 4, 6, 8, 12]))
    for _, process in commands:
        process.send_signal(signal.SIGCONT)
    exit_codes = [process.wait(90) for _, process in commands]
    print_line(f"exit_codes={exit_codes}")
    for log_file in sorted(cluster.directory.glob("restore-*.log")):
        print_line(" ", log_file.name, log_file.read_text().strip().splitlines()[-1:])
    restored = [directory for directory, process in commands if process.returncode == 0]
    if not restored:
        result = cluster.run_tool("restore", "--from", directory, check=False)
        print_line("repeat:", result)
        if result["exitCode"] == 0:
            restored = [directory]
        elif "not empty" not in result["stderr"]:
            return f"the repeat has failed: {result}"
    state = cluster.export_table("data")[1]
    if len(restored) > 1 or state not in [states[each] for each in restored or states]:
        return f"the state with key_count={len(state)} is not that of backups={restored}"
    return None


def run_check(distribution, work_directory, _is_control):
    generator = random.Random(int(OPTIONS.get("seed", 1)))
    states = create_backups(distribution, work_directory)
    deadline_seconds, round_count = time.monotonic() + int(OPTIONS.get("seconds", 240)), 0
    while time.monotonic() < deadline_seconds:
        cluster = Cluster(distribution, work_directory / "target", is_single_node=True)
        if violation := run_round(cluster, states, generator):
            return 1, violation
        cluster.delete_cluster()
        round_count += 1
    return 0, f"round_count={round_count}"


run_scenario(run_check)
