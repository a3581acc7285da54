"""Compares a named feed that was never acknowledged with the model's writes."""

from partition_model import TABLE, Record

FEED_NAME = "audit"


def get_key(key):
    return key["partitionKey"], key.get("sortKey", "")


def read_transactions(model, end_position):
    request, connections = {"feed": FEED_NAME}, {}
    while int(request.get("after", 0)) < end_position:
        status, page = model.call_api("read-feed", request, connections)
        if status != 200:
            model.add_violation("read-feed", status, page)
            return
        yield from page["transactions"]
        request = {"feed": FEED_NAME, "after": page["position"], "logId": page["logId"]}


def check_feed(model, start_position, start_millis, end_position):
    """The workers must have stopped. An omitted DELETE of an expiry is only counted."""
    state, expected_puts = {}, {}
    for partition in model.partitions:
        for sort_key, value in model.compute_state(partition, start_position).items():
            state[partition, sort_key] = value
        for position, sort_key, value in model.writes[partition]:
            if position > start_position and isinstance(value, Record):
                expected_puts[position, partition, sort_key] = value
    for transaction in read_transactions(model, end_position):
        position = int(transaction["position"])
        commit_millis = int(transaction.get("commitTimeMillis", 0))
        expired_keys = set(map(get_key, transaction["expired"]))
        for key in map(get_key, transaction["deletes"]):
            record = state.pop(key, None)
            if key in expired_keys:
                model.counts["feed_expiries"] += 1
                if not record or not 0 < record.expiry_millis <= commit_millis + 1000:
                    model.add_violation("an early or repeated expiry", key, record, transaction)
            elif key[1] in model.compute_state(key[0], position):
                model.add_violation("the feed has a surplus delete", key, position)
        for put in transaction["puts"]:
            key = get_key(put["key"])
            previous, state[key] = state.get(key), expected_puts.pop((position, *key), None)
            if previous and start_millis < previous.expiry_millis <= commit_millis:
                age_seconds = (commit_millis - previous.expiry_millis) // 1000
                model.counts[f"feed_omissions:{age_seconds}s"] += 1
            model.check_record(("feed", TABLE, key, position), state[key], put, 0, 0)
    if expected_puts:
        model.add_violation("the feed lacks puts", len(expected_puts), list(expected_puts)[:5])
    for (partition, sort_key), record in state.items():
        if isinstance(record, Record) and not record.expiry_millis:
            if sort_key not in model.compute_state(partition, end_position):
                model.add_violation("the feed lacks a delete", partition, sort_key)
