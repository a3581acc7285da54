package io.sealstore.transaction.sequencer;

import io.sealstore.protocol.message.AdminMessage.HotKeysReply;
import io.sealstore.protocol.message.AdminMessage.HotKeysReply.HotKey;
import io.sealstore.protocol.message.AdminMessage.HotKeysRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts the filter's refusals by key in constant memory, for operators. Each slot runs a majority
 * vote, so it holds any key that causes more than half of the conflicts that map to it.
 */
public final class HotKeys {
  private static final int SLOT_COUNT = 1 << 14;

  private final long[] hashes = new long[SLOT_COUNT];
  private final long[] counts = new long[SLOT_COUNT];

  public HotKeys(Environment environment) {
    environment.scheduleRepeatedly(Timing.SETTLING_TIME_NANOS, this::halveCounts);
    environment.addMessageHandler(
        HotKeysRequest.class,
        (sender, request) ->
            sender.send(new HotKeysReply(request.requestId(), listKeys(request.maxKeyCount()))));
  }

  void recordConflict(long hash) {
    int slot = (int) hash & (SLOT_COUNT - 1);
    if (counts[slot] == 0) {
      hashes[slot] = hash;
    }
    counts[slot] += hashes[slot] == hash ? 1 : -1;
  }

  List<HotKey> listKeys(int maxKeyCount) {
    return IntStream.range(0, SLOT_COUNT)
        .filter(slot -> counts[slot] > 0)
        .mapToObj(slot -> new HotKey(hashes[slot], counts[slot]))
        .sorted(Comparator.comparingLong(HotKey::conflictCount).reversed())
        .limit(Math.max(0, maxKeyCount))
        .toList();
  }

  private void halveCounts() {
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      counts[slot] /= 2;
    }
  }
}
