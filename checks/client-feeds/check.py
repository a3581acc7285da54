"""Usage: check.py DIRECTORY. Replays the reference feed, and compares all histories with it."""

import bisect
import collections
import glob
import json
import re
import sys

directory = sys.argv[1]
counts = collections.Counter()


def load_lines(pattern):
    return [
        json.loads(line)
        for path in glob.glob(f"{directory}/{pattern}.jsonl")
        for line in open(path)
        if line.endswith("\n")
    ]


def report_violation(kind, *details):
    counts["VIOLATION " + kind] += 1
    if counts["VIOLATION " + kind] <= 4:
        print(kind, str(details)[:700])


pages = [page for page in load_lines("feed-reference") if "error" not in page]
events = {event["position"]: event for page in pages for event in page["events"]}
positions, end_position = sorted(events), max(page["position"] for page in pages)
for path in glob.glob(directory + "/feed-*.jsonl"):
    name = path.split("/")[-1][:-6]
    for page in load_lines(name):
        if "error" in page:
            counts[name + " " + re.sub(r"\d+", "N", page["error"])[:90]] += 1
            if "trimmed" in page["error"].lower() and name != "feed-stream":
                report_violation("trimmed", name, page)
        elif page["after"] is not None and page["position"] <= end_position:
            counts[name] += 1
            expected = [
                events[position]
                for position in positions[
                    bisect.bisect_right(positions, page["after"]) : bisect.bisect_right(
                        positions, page["position"]
                    )
                ]
            ]
            if "counts" in page:
                expected = [
                    [event["position"], len(event["puts"] + event["deletes"] + event["counters"])]
                    for event in expected
                ]
            if (
                page.get("counts", page.get("events")) != expected
                or page["position"] < page["after"]
            ):
                report_violation("page", name, page, expected)
for line in load_lines("denied-*"):
    counts["denial " + line.get("denial", "")] += 1
    if "leak" in line:
        report_violation("leak", line)

# Log time is known only at the end of pages, so an expiring record may be absent from the next known time on.
times = sorted((page["position"], page["log_time"]) for page in pages if page["log_time"])
time_positions = [entry[0] for entry in times]
partitions, committed, counter = collections.defaultdict(dict), {}, 0


def get_time_bounds(position):
    index = bisect.bisect_left(time_positions, position)
    return (times[index - 1][1] if index else 0), (times[index][1] if index < len(times) else 1e99)


def compare_rows(kind, scope, rows, field_index, position, context, last_key=None):
    low_time, high_time = get_time_bounds(position)
    names = (
        [name for name in partitions if name.startswith(scope)]
        if scope.count("/") == 1
        else [scope.rsplit("/", 1)[0]]
    )
    expected = {
        key: record
        for name in names
        for key, record in partitions[name].items()
        if key.startswith(scope) and (last_key is None or key <= last_key)
    }
    if len(dict(rows)) != len(rows):
        report_violation("duplicate row", context)
    rows = dict(rows)
    for key in rows.keys() | expected.keys():
        record = expected.get(key)
        if key in rows and (record is None or record[field_index] != rows[key]):
            report_violation(kind + " wrong", key, rows[key], record, position, context)
        elif key in rows and record[2] and record[2] < low_time - 2.5:
            report_violation(kind + " expired", key, record, low_time, position, context)
        elif key not in rows and not (record[2] and record[2] <= high_time):
            report_violation(kind + " missing", key, record, position, high_time, context)


reads = load_lines("reader-*")
for read in reads:
    if "error" in read:
        counts["read " + re.sub(r"\d+", "N", read["error"])[:60]] += 1
reads = [read for read in reads if "error" not in read and read["position"] <= end_position]
for position, is_read, item in sorted(
    [(position, 0, events[position]) for position in positions]
    + [(read["position"], 1, read) for read in reads],
    key=lambda entry: entry[:2],
):
    if is_read:
        counts["reads"] += 1
        compare_rows("read", item["scope"], item["rows"], 1, position, {**item, "rows": None})
        continue
    for key, tag, _ in item["puts"]:
        if key.startswith("txlog/"):
            request_id = key.split("/")[1]
            if request_id in committed:
                report_violation("committed twice", request_id)
            committed[request_id], counter = position, counter + 1
            if item["counters"] != [counter]:
                report_violation("counter", position, item["counters"], counter)
                counter = item["counters"][0]
            for read in json.loads(tag):
                if read[0] == "get":
                    compare_rows(
                        "get",
                        read[1],
                        [] if read[2] is None else [read[1:]],
                        0,
                        position,
                        request_id,
                    )
                else:
                    compare_rows(
                        "scan",
                        read[1] + "/",
                        read[3],
                        0,
                        position,
                        request_id,
                        read[3][-1][0] if len(read[3]) == read[2] else None,
                    )
    for key in item["expired"]:
        counts["expiries"] += 1
        record = partitions[key.rsplit("/", 1)[0]].get(key)
        if record is None or not record[2] or record[2] > get_time_bounds(position)[1]:
            report_violation("expiry", key, record, position)
    for key in item["deletes"]:
        partitions[key.rsplit("/", 1)[0]].pop(key, None)
    for key, tag, expiry_time in item["puts"]:
        if not key.startswith("txlog/"):
            partitions[key.rsplit("/", 1)[0]][key] = (tag, position, expiry_time)
for partition in partitions.values():
    for key, record in partition.items():
        if record[2] and record[2] < pages[-1]["time"] - 15:
            report_violation("unreported expiry", key, record, pages[-1]["time"])
writes = load_lines("writer-*")
for write in writes:
    counts[write["outcome"]] += 1
    if write["outcome"] != "unknown" and committed.get(write["id"]) != write["position"]:
        report_violation("outcome", write, committed.get(write["id"]))
acknowledgements = sorted(
    (write["end"], write["position"]) for write in writes if write["position"]
)
end_times, highest_positions = [entry[0] for entry in acknowledgements], [0]
for _, position in acknowledgements:
    highest_positions.append(max(highest_positions[-1], position))
for operation in [read for read in reads if not read["options"]] + [
    write for write in writes if write["position"]
]:
    if (
        operation["position"]
        < highest_positions[bisect.bisect_left(end_times, operation["start"] - 0.002)]
    ):
        report_violation("real time", {**operation, "rows": None})
for name, count in sorted(counts.items()):
    print(count, name)
sys.exit(any(name.startswith("VIOLATION") for name in counts))
