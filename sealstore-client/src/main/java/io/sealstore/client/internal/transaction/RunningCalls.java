package io.sealstore.client.internal.transaction;

import io.sealstore.client.IdempotencyKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The running calls of one thread, by idempotency key. */
final class RunningCalls {
  private final Map<String, List<RunningCall>> callsByName = new LinkedHashMap<>();

  void addCall(RunningCall call) {
    callsByName.computeIfAbsent(call.key.name(), name -> new ArrayList<>(1)).add(call);
  }

  void removeCall(RunningCall call) {
    List<RunningCall> calls = callsByName.get(call.key.name());
    if (calls != null && calls.remove(call) && calls.isEmpty()) {
      callsByName.remove(call.key.name());
    }
  }

  /** Returns the session's calls of the request with {@code key}. */
  List<RunningCall> listCalls(IdempotencyKey key, long sessionId) {
    return callsByName.getOrDefault(key.name(), List.of()).stream()
        .filter(call -> call.sessionId == sessionId && !Fingerprints.areDifferent(call.key, key))
        .toList();
  }
}
