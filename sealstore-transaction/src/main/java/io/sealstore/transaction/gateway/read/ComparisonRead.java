package io.sealstore.transaction.gateway.read;

import io.sealstore.Key;
import io.sealstore.log.storage.EntryMerger.Part;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareQuery;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.message.ReaderMessage;
import io.sealstore.protocol.message.ReaderMessage.ShardCompare;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Compares the conditions of a transaction. Its mismatches are in the order of the conditions. */
final class ComparisonRead extends ShardedRead<Condition> {
  ComparisonRead(
      ReadContext context,
      ReadRouter.ReadOptions options,
      SnapshotSelector selector,
      List<Condition> conditions,
      Consumer<ClientMessage> onReply) {
    super(context, options, selector, conditions, onReply);
  }

  @Override
  Key getKey(Condition condition) {
    return condition.key();
  }

  @Override
  ReaderMessage createMessage(
      long requestId, SnapshotSelector selector, List<Condition> conditions) {
    return new ShardCompare(options.sessionId(), new CompareQuery(requestId, selector, conditions));
  }

  @Override
  ClientMessage mergeParts(long snapshot, List<Part> parts) {
    List<Mismatch> mismatches = new ArrayList<>();
    ReadTime time = ReadTime.NONE;
    for (Part part : parts) {
      var comparison = (CompareReply) part.getReply();
      time = time.mergeTime(comparison.time());
      for (Mismatch mismatch : comparison.mismatches()) {
        mismatches.add(mismatch.withIndex(part.indexes.getInt(mismatch.index())));
      }
    }
    mismatches.sort(Comparator.comparingInt(Mismatch::index));
    return new CompareReply(0, snapshot, mismatches, time);
  }
}
