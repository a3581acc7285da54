"""Usage: run_recipes.py DISTRIBUTION MANUAL_PAGE SECONDS"""

import collections
import os
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from client_cluster import JAVA_CLIENT_DIRECTORY, Cluster, SetupError, run_scenario

IMPORTS = (
    "io.sealstore.* io.sealstore.client.* io.sealstore.protocol.transaction.Priority"
    " java.nio.charset.* java.time.* java.util.*"
)
MAX_SEAT_COUNT = 6
Call = collections.namedtuple(
    "Call", "kind order section customer seats outcome start_millis end_millis hold_millis"
)


def start_load(distribution, directory, cluster):
    blocks = re.findall(r"```java\n(.*?)```", Path(sys.argv[2]).read_text(), re.DOTALL)
    imports = "".join(f"import {name};\n" for name in IMPORTS.split())
    source = Path(directory, "Recipes.java")
    source.write_text(imports + "class Recipes {\n" + "".join(blocks) + "}\n")
    tools = os.environ["JAVA_HOME"] + "/bin/"
    class_path = ["-cp", f"{distribution}/lib/*:{directory}"]
    sources = [source, JAVA_CLIENT_DIRECTORY + "/RecipeLoad.java"]
    subprocess.run([tools + "javac", *class_path, "-d", directory, *sources], check=True)
    arguments = ["io.sealstore.checks.clients.RecipeLoad", cluster.config, sys.argv[3]]
    with open(directory + "/calls", "w") as output:
        return subprocess.Popen([tools + "java", *class_path, *arguments], stdout=output)


def inject_faults(cluster, end_time):
    counts = collections.Counter()
    while time.monotonic() < end_time:
        time.sleep(random.uniform(3, 6))
        action = random.choice(["pause", "kill", "outage"])
        node_ids = [node["id"] for node in cluster.nodes]
        if action == "outage":
            node_ids = [node["id"] for node in cluster.nodes if "storage" in node["roles"]]
        else:
            node_ids = [random.choice(node_ids)]
        for node_id in node_ids:
            cluster.signal_node(node_id, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        time.sleep(11 if action == "outage" else random.uniform(0.5, 4))
        if action == "kill":
            cluster.run_launcher("local", "start", "--dir", cluster.directory)
        else:
            for node_id in node_ids:
                cluster.signal_node(node_id, signal.SIGCONT)
        counts[action] += 1
    return counts


def read_table(client, table):
    return {
        (record.key.partition_key.decode(), record.key.sort_key.decode()): record.value.decode()
        for record in client.scan_table(table)
    }


def find_call_violation(call, calls, sale, seat_count):
    """`calls` are those of its order, and `sale` is that order's record."""
    is_sold = sale == f"{call.customer} {call.section} {call.seats}"
    holds = [other for other in calls if other.kind == "hold"]
    if call.outcome == "SOLD":
        return None if is_sold else "SOLD without a sale"
    if call.outcome == "IllegalStateException":
        return None if sale and not is_sold else "another purchase without a sale"
    if call.outcome not in ("HOLD_EXPIRED", "LIMIT_EXCEEDED"):
        return None
    if is_sold and not any(
        hold.outcome == "OutcomeUnknownException"
        or (hold.outcome == "true" and hold.end_millis >= call.start_millis)
        for hold in holds
    ):
        return "sale after a refusal without a later hold"
    if any(other.outcome == "SOLD" and other.end_millis < call.start_millis for other in calls):
        return "refusal after SOLD"
    if call.outcome == "LIMIT_EXCEEDED":
        is_within_limit = seat_count + len(call.seats.split(",")) <= MAX_SEAT_COUNT
        return "LIMIT_EXCEEDED within the limit" if is_within_limit else None
    is_held = any(
        (hold.outcome, hold.seats) == ("true", call.seats)
        and hold.end_millis < call.start_millis
        and call.end_millis < hold.start_millis + hold.hold_millis
        for hold in holds
    )
    may_be_released = any(
        other.kind == "purchase" and other.outcome != "HOLD_EXPIRED" for other in calls
    )
    return "HOLD_EXPIRED during a hold" if is_held and not may_be_released else None


def list_violations(client, calls):
    from sealstore import Key

    sales = read_table(client, "order")
    expected_seats, seat_counts = [], collections.Counter()
    for (order, section), description in sales.items():
        customer, _, seats = description.split()
        expected_seats += [((section, seat), "sold:" + order) for seat in seats.split(",")]
        seat_counts[customer] += len(seats.split(","))
    sold_seats = [item for item in read_table(client, "seat").items() if item[1] != "free"]
    violations = []
    if sorted(sold_seats) != sorted(expected_seats):
        violations.append("the seats differ from the orders")
    if sorted(read_table(client, "customer-order").values()) != sorted(sales.values()):
        violations.append("the index differs from the orders")
    for customer, seat_count in seat_counts.items():
        counter = client.get_counter(Key("purchased", customer.split("/")[0], customer))
        if counter != seat_count or seat_count > MAX_SEAT_COUNT:
            violations.append(f"customer={customer} counter={counter} seat_count={seat_count}")
    calls_by_order = collections.defaultdict(list)
    for call in calls:
        calls_by_order[call.order].append(call)
    for call in calls:
        sale = sales.get((call.order, call.section))
        violation = find_call_violation(
            call, calls_by_order[call.order], sale, seat_counts[call.customer]
        )
        if violation:
            violations.append(f"{violation}: {calls_by_order[call.order]}")
    return violations


def check_recipes(distribution, directory, _):
    java_options = "-Xmx400m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
    cluster = Cluster(distribution, directory + "/cluster", java_options=java_options).start_nodes()
    load = start_load(distribution, directory, cluster)
    fault_counts = inject_faults(cluster, time.monotonic() + int(sys.argv[3]) - 10)
    load.wait(timeout=300)
    rows = map(str.split, Path(directory, "calls").read_text().splitlines())
    calls = [Call(*fields[:6], *map(int, fields[6:])) for fields in rows]
    outcome_counts = collections.Counter(f"{call.kind} {call.outcome}" for call in calls)
    print(dict(outcome_counts), dict(fault_counts))
    if load.returncode != 0 or not outcome_counts["purchase SOLD"]:
        raise SetupError(f"the load had exit_code={load.returncode}, or sold nothing")
    sys.path.insert(0, distribution + "/python")
    from sealstore import Client

    violations = list_violations(Client(cluster.urls), calls)
    print(*violations[:3], sep="\n")
    return bool(violations), f"call_count={len(calls)} violation_count={len(violations)}"


run_scenario(check_recipes)
