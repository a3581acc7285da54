package io.sealstore.transaction.gateway;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.message.ReaderMessage.ShardScan;
import io.sealstore.protocol.message.ReaderMessage.ShardTableScan;
import io.sealstore.protocol.message.ReaderMessage.ShardValidate;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import java.util.List;
import java.util.function.Consumer;

/** Runs the read barrier that a request needs, then sends it to the readers of its shards. */
final class ReadRouter {
  private final ReaderPool readers;
  private final ReaderCalls calls;
  private final ReadBarrier barrier;
  private final Environment environment;

  ReadRouter(ReaderPool readers, ReaderCalls calls, ReadBarrier barrier, Environment environment) {
    this.readers = readers;
    this.calls = calls;
    this.barrier = barrier;
    this.environment = environment;
  }

  /** Passes a {@link ReadReply} or a {@link Refusal} to {@code onReply}. */
  void routeRead(
      Priority priority,
      SnapshotSelector selector,
      List<Key> keys,
      Consumer<ClientMessage> onReply) {
    resolveSelector(
        selector,
        resolved -> {
          int shard = findCommonShard(keys);
          if (shard >= 0) {
            readShard(shard, priority, resolved, keys, onReply);
          } else {
            routeMultiShardRead(priority, resolved, keys, onReply);
          }
        });
  }

  void routeScan(ScanRequest scan, Consumer<ClientMessage> onReply) {
    resolveSelector(
        scan.selector(),
        selector -> {
          long id = environment.createRequestId();
          var request =
              new ScanRequest(
                  id,
                  scan.priority(),
                  selector,
                  scan.partition(),
                  scan.range(),
                  scan.limit(),
                  scan.isReverse());
          calls.startCall(getShard(scan.partition()), id, new ShardScan(request), onReply);
        });
  }

  void routeTableScan(TableScanRequest scan, Consumer<ClientMessage> onReply) {

    resolveSelector(
        scan.selector(),
        selector -> {
          long id = environment.createRequestId();
          var request =
              new TableScanRequest(
                  id,
                  scan.priority(),
                  selector,
                  scan.table(),
                  scan.shard(),
                  scan.shardCount(),
                  scan.resumeToken());
          calls.startCall(
              readers.getShard(scan.getNextBucket()), id, new ShardTableScan(request), onReply);
        });
  }

  /** Every reader replays every conflict section, so any shard can validate any reads. */
  void routeValidation(ValidateRequest validation, Consumer<ClientMessage> onReply) {
    barrier.requestBarrier(offset -> {
      long id = environment.createRequestId();
      var request =
          new ValidateRequest(id, validation.priority(), validation.snapshot(), validation.reads());
      var message = new ShardValidate(Position.getSnapshotAt(offset), request);
      calls.startCall(readers.chooseAnyShard(), id, message, onReply);
    });
  }

  /** Replaces {@link Mode#FRESH} by the position that a read barrier returns. */
  private void resolveSelector(SnapshotSelector selector, Consumer<SnapshotSelector> action) {
    if (selector.mode() != Mode.FRESH) {
      action.accept(selector);
      return;
    }
    barrier.requestBarrier(offset -> {
      long position = Math.max(selector.position(), Position.getSnapshotAt(offset));
      action.accept(new SnapshotSelector(Mode.AT_LEAST, position, selector.preferredPosition()));
    });
  }

  /** All shards must read one snapshot (rule 8), so the gateway fixes it before it splits. */
  private void routeMultiShardRead(
      Priority priority,
      SnapshotSelector selector,
      List<Key> keys,
      Consumer<ClientMessage> onReply) {
    long snapshot =
        selector.mode() == Mode.EXACT
            ? selector.position()
            : Math.max(
                readers.getNewestSnapshot(),
                Position.getSnapshotAt(Position.getOffset(selector.position())));
    if (selector.mode() == Mode.EXACT || selector.preferredPosition() <= snapshot) {
      splitRead(priority, snapshot, keys, onReply);
      return;
    }
    // The preferred position may never be released. A reader waits for it for a bounded time.
    readShard(
        readers.chooseAnyShard(),
        priority,
        selector,
        List.of(),
        reply -> {
          if (reply instanceof ReadReply read) {
            splitRead(priority, read.snapshot(), keys, onReply);
          } else {
            onReply.accept(reply);
          }
        });
  }

  private void splitRead(
      Priority priority, long snapshot, List<Key> keys, Consumer<ClientMessage> onReply) {
    var selector = SnapshotSelector.ofExact(snapshot);
    new MultiShardRead(keys, this::getShard, onReply)
        .startReads(
            (shard, shardKeys, onPart) -> readShard(shard, priority, selector, shardKeys, onPart));
  }

  private void readShard(
      int shard,
      Priority priority,
      SnapshotSelector selector,
      List<Key> keys,
      Consumer<ClientMessage> onReply) {
    long id = environment.createRequestId();
    calls.startCall(
        shard, id, new ShardRead(new ReadRequest(id, priority, selector, keys)), onReply);
  }

  /** Returns the shard of all {@code keys}, or -1 if they span several. */
  private int findCommonShard(List<Key> keys) {
    if (keys.isEmpty()) {
      return readers.chooseAnyShard();
    }
    int shard = getShard(keys.getFirst());
    for (int index = 1; index < keys.size(); index++) {
      if (getShard(keys.get(index)) != shard) {
        return -1;
      }
    }
    return shard;
  }

  private int getShard(Key key) {
    return readers.getShard(BucketRange.getBucket(key.getPartitionHash()));
  }
}
