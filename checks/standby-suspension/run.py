"""Usage: run.py DISTRIBUTION [seed=N] [steps=4] [error_seconds=N] [--control]

A primary's clocks step at random, before and after it gets a standby. It is then suspended during a
forced failover, so that its monotonic clocks stop. It must acknowledge no later commit or fresh read.
error_seconds sets all its clocks wrong before the suspension, which corrects them.
With --control its wall clocks stop too, which is a known issue, so the check must see a commit.
"""

import random
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from regions import Region, set_link, start_pair
from standby_cluster import ENVIRONMENT, print_line, run_scenario

OPTIONS = dict(argument.split("=") for argument in sys.argv[2:] if "=" in argument)
LOG_ROLES = "layout sequencer storage reader"
CLOCK_ERRORS_SECONDS = [-600, -600, -3, 3, 600]
KEY = {"table": "seat", "partitionKey": "1"}


class ClockRegion(Region):
    def write_offsets(self, node_id, error_seconds, suspended_seconds=0):
        offset_file = self.directory / f"{node_id}.offset"
        with open(offset_file, "r+b" if offset_file.exists() else "wb") as output:
            output.write(struct.pack("qq", error_seconds, suspended_seconds))

    def start_node(self, node_id):
        ENVIRONMENT.update(
            LD_PRELOAD=str(self.directory / "clock.so"),
            CLOCK_OFFSET_FILE=str(self.directory / f"{node_id}.offset"),
        )
        super().start_node(node_id)
        del ENVIRONMENT["LD_PRELOAD"]


def inject_clock_error(region):
    """One clock is wrong while a node is paused or restarted."""
    clock_id, node_id = (random.choice(list(region.nodes)) for _ in range(2))
    error_seconds = random.choice(CLOCK_ERRORS_SECONDS)
    kind = random.choice(["pause", "pause", "kill"])
    print_line(f"clock_id={clock_id} error_seconds={error_seconds} fault={kind} node_id={node_id}")
    region.write_offsets(clock_id, error_seconds)
    if kind == "pause":
        region.signal_nodes(signal.SIGSTOP, node_id)
        time.sleep(6)
        region.signal_nodes(signal.SIGCONT, node_id)
    else:
        region.stop_node(node_id)
        region.start_node(node_id)
    time.sleep(3)
    region.write_offsets(clock_id, 0)
    region.run_tool("status", "--wait", "--timeout", 90)
    region.put_value("other", "probe", "x")


def send_requests(region, successes, stop_event):
    """Appends the operation and the start time of each request that succeeds."""
    while not stop_event.wait(0.02):
        operation, body = random.choice(
            [("commit", {"puts": [{"key": KEY, "value": "east"}]}), ("read", {"keys": [KEY]})]
        )
        start_seconds = time.monotonic()
        if region.post_json(operation, body | {"options": {"timeoutMillis": 3000}})[0] == 200:
            successes.append((operation, start_seconds))


def start_senders(region, successes, stop_event):
    for _ in range(4):
        threading.Thread(target=send_requests, args=(region, successes, stop_event)).start()


def run_test(distribution, directory, is_control):
    random.seed(OPTIONS.get("seed"))
    step_count = int(OPTIONS.get("steps", 4))
    roles = {f"node-{index}": LOG_ROLES + " gateway" * (index < 2) for index in range(3)}
    east = ClockRegion(distribution, directory / "east", 1, roles | {"edge": "gateway"}, 1)
    west = Region(distribution, directory / "west", 2, {"node-0": LOG_ROLES + " gateway"})
    source_file = Path(__file__).with_name("clock_suspension.c")
    library_file = east.directory / "clock.so"
    subprocess.check_call(["gcc", "-shared", "-fPIC", "-o", library_file, source_file])
    for node_id in east.nodes:
        east.write_offsets(node_id, 0)
    east.start_nodes()
    for index in range(step_count + 1):
        if index == step_count // 2:
            start_pair(east, west)
        else:
            inject_clock_error(east)
    for node_id in east.nodes:
        east.write_offsets(node_id, int(OPTIONS.get("error_seconds", 0)))
    east.put_value("other", "probe", "x")
    successes, stop_event = [], threading.Event()
    start_senders(east, successes, stop_event)
    time.sleep(3)

    east.signal_nodes(signal.SIGSTOP)
    stop_seconds = time.monotonic()
    set_link(False)
    west.run_tool("standby", "promote", "--force", "--confirm-primary-stopped")
    west.put_value("seat", "1", "west")
    start_senders(east, successes, stop_event)
    suspended_seconds = int(time.monotonic() - stop_seconds) + 1
    time.sleep(stop_seconds + suspended_seconds + 0.05 - time.monotonic())
    for node_id in east.nodes:
        east.write_offsets(node_id, -suspended_seconds * is_control, suspended_seconds)
    east.signal_nodes(signal.SIGCONT)
    time.sleep(12)
    stop_event.set()
    late_count = sum(start_seconds > stop_seconds for _, start_seconds in successes)
    message = f"early_count={len(successes) - late_count} late_count={late_count}"
    return int(bool(late_count) != is_control), message


run_scenario(run_test)
