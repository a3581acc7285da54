package io.sealstore.transaction.gateway.read;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareQuery;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.ReaderMessage.ShardCompare;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.message.ReaderMessage.ShardRefresh;
import io.sealstore.protocol.message.ReaderMessage.ShardScan;
import io.sealstore.protocol.message.ReaderMessage.ShardTableScan;
import io.sealstore.protocol.message.ReaderMessage.ShardValidate;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.Verdict;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Resolves the snapshot of a request, then sends it to the readers of its shards. */
public final class ReadRouter {
  /** Who reads. */
  public record ReadOptions(long sessionId, Priority priority) {}

  public static final Refusal BARRIER_TIMEOUT =
      new Refusal(
          0,
          Refusal.Reason.UNAVAILABLE,
          "the sequencer and a quorum of replicas do not answer the gateway");

  /** A validation is one step of its reader, so a larger one runs as a refresh, in pages. */
  private static final int MAX_VALIDATED_READ_COUNT = 2048;

  private final ReaderPool readers;
  private final ReaderCalls calls;
  private final SnapshotResolver resolver;
  private final Environment environment;

  public ReadRouter(
      ReaderPool readers, ReaderCalls calls, SnapshotResolver resolver, Environment environment) {
    this.readers = readers;
    this.calls = calls;
    this.resolver = resolver;
    this.environment = environment;
  }

  /** Passes a {@link ReadReply} or a {@link Refusal} to {@code onReply}. */
  public void routeRead(
      ReadOptions options,
      SnapshotSelector selector,
      List<Key> keys,
      Consumer<ClientMessage> onReply) {
    long id = environment.createRequestId();
    environment.getTracer().startStage(TraceStage.READ_BARRIER, id);
    resolver.runRead(
        selector,
        onReply,
        (resolved, onRead) -> {
          environment.getTracer().finishStage(TraceStage.READ_BARRIER, id);
          int shard = findCommonShard(keys, key -> key);
          if (shard >= 0) {
            readShard(shard, options, resolved, keys, onRead);
          } else {
            selectCommonSnapshot(
                options,
                resolved,
                onRead,
                snapshot -> splitRead(options, resolved.toExact(snapshot), keys, onRead));
          }
        });
  }

  /** Passes a {@link CompareReply} or a {@link Refusal} to {@code onReply}. */
  public void routeComparison(
      ReadOptions options,
      SnapshotSelector selector,
      List<Condition> conditions,
      Consumer<ClientMessage> onReply) {
    long id = environment.createRequestId();
    environment.getTracer().startStage(TraceStage.READ_BARRIER, id);
    resolver.runRead(
        selector,
        onReply,
        (resolved, onRead) -> {
          environment.getTracer().finishStage(TraceStage.READ_BARRIER, id);
          int shard = findCommonShard(conditions, Condition::key);
          if (shard >= 0) {
            compareShard(shard, options, resolved, conditions, onRead);
          } else {
            selectCommonSnapshot(
                options,
                resolved,
                onRead,
                snapshot ->
                    splitComparison(options, resolved.toExact(snapshot), conditions, onRead));
          }
        });
  }

  public void routeScan(long sessionId, ScanRequest scan, Consumer<ClientMessage> onReply) {
    resolver.runRead(
        scan.selector(),
        onReply,
        (selector, onRead) -> {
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
          calls.startCall(
              getShard(scan.partition()), id, new ShardScan(sessionId, request), onRead);
        });
  }

  /** Later pages must use the first one's snapshot, so any tick precedes that. */
  public void routeTableScan(
      long sessionId, TableScanRequest scan, Consumer<ClientMessage> onReply) {
    if (scan.selector().mode() == Mode.FRESH) {
      resolver.awaitFreshSnapshot(
          scan.selector().passedMillis(),
          readers::getDueMillisAt,
          onReply,
          snapshot -> scanTable(sessionId, scan, scan.selector().toAtLeast(snapshot), onReply));
    } else {
      scanTable(sessionId, scan, scan.selector(), onReply);
    }
  }

  private void scanTable(
      long sessionId,
      TableScanRequest scan,
      SnapshotSelector selector,
      Consumer<ClientMessage> onReply) {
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
        readers.getShard(scan.getNextBucket()),
        id,
        new ShardTableScan(sessionId, request),
        onReply);
  }

  /**
   * Every reader replays every conflict section, so any shard can validate reads that are recent
   * enough. Others are refreshed.
   */
  public void routeValidation(
      long sessionId, ValidateRequest validation, Consumer<ClientMessage> onReply) {
    Validity validity = validation.reads().validity();
    // No later time changes the verdict, so all copies of the request await the same tick.
    long callMillis =
        validity.pinId() == Validity.NO_PIN && validity.validUntilMillis() != Validity.NEVER
            ? ReadTime.computeFirstOverdueTime(validity.validUntilMillis())
            : 0;
    resolver.awaitFreshSnapshot(
        callMillis,
        _ -> validity.pinId() == Validity.NO_PIN ? validity.validUntilMillis() : 0,
        onReply,
        barrierSnapshot -> {
          if (validation.reads().getCount() > MAX_VALIDATED_READ_COUNT) {
            routeRefresh(sessionId, barrierSnapshot, validation, onReply);
            return;
          }
          long id = environment.createRequestId();
          calls.startCall(
              readers.chooseAnyShard(),
              id,
              new ShardValidate(sessionId, barrierSnapshot, copyValidation(id, validation)),
              reply -> {
                if (reply instanceof ValidateReply validated
                    && validated.outcome().verdict() == Verdict.SNAPSHOT_TOO_OLD) {
                  routeRefresh(
                      sessionId,
                      validated.snapshot(),
                      validation,
                      refreshed ->
                          onReply.accept(refreshed instanceof Refusal ? reply : refreshed));
                } else {
                  onReply.accept(reply);
                }
              });
        });
  }

  /**
   * Asks every shard whether the reads are unchanged through the released {@code targetSnapshot}.
   * Passes a {@link Refusal} or a {@link ValidateReply} to {@code onReply}.
   */
  public void routeRefresh(
      long sessionId,
      long targetSnapshot,
      ValidateRequest validation,
      Consumer<ClientMessage> onReply) {

    var replies = new RefreshReplies(readers.getShardCount(), targetSnapshot, onReply);
    for (int shard = 0; shard < readers.getShardCount(); shard++) {
      long id = environment.createRequestId();
      var message =
          new ShardRefresh(
              sessionId, readers.getBuckets(shard), targetSnapshot, copyValidation(id, validation));

      calls.startCall(shard, id, message, replies::addReply);
    }
  }

  private static ValidateRequest copyValidation(long requestId, ValidateRequest validation) {
    return new ValidateRequest(
        requestId, validation.priority(), validation.snapshot(), validation.reads());
  }

  /** All shards must read one snapshot (rule 8), so the gateway fixes it before it splits. */
  private void selectCommonSnapshot(
      ReadOptions options,
      SnapshotSelector selector,
      Consumer<ClientMessage> onRefusal,
      LongConsumer action) {
    long snapshot =
        selector.mode() == Mode.EXACT
            ? selector.position()
            : Math.max(
                readers.getNewestSnapshot(),
                Position.getSnapshotAt(Position.getOffset(selector.position())));
    if (selector.mode() == Mode.EXACT || selector.preferredPosition() <= snapshot) {
      action.accept(snapshot);
      return;
    }
    // The preferred position may never be released. A reader waits for it for a bounded time.
    readShard(
        readers.chooseAnyShard(),
        options,
        selector,
        List.of(),
        reply -> {
          if (reply instanceof ReadReply read) {
            action.accept(read.snapshot());
          } else {
            onRefusal.accept(reply);
          }
        });
  }

  private void splitRead(
      ReadOptions options,
      SnapshotSelector selector,
      List<Key> keys,
      Consumer<ClientMessage> onReply) {
    new MultiShardRead(keys, this::getShard, onReply)
        .startReads(
            (shard, shardKeys, onPart) -> readShard(shard, options, selector, shardKeys, onPart));
  }

  private void splitComparison(
      ReadOptions options,
      SnapshotSelector selector,
      List<Condition> conditions,
      Consumer<ClientMessage> onReply) {
    new MultiShardComparison(conditions, this::getShard, onReply)
        .startComparisons((shard, shardConditions, onPart) ->
            compareShard(shard, options, selector, shardConditions, onPart));
  }

  private void compareShard(
      int shard,
      ReadOptions options,
      SnapshotSelector selector,
      List<Condition> conditions,
      Consumer<ClientMessage> onReply) {
    var request = new CompareQuery(environment.createRequestId(), selector, conditions);
    calls.startCall(
        shard, request.requestId(), new ShardCompare(options.sessionId(), request), onReply);
  }

  private void readShard(
      int shard,
      ReadOptions options,
      SnapshotSelector selector,
      List<Key> keys,
      Consumer<ClientMessage> onReply) {
    long id = environment.createRequestId();
    calls.startCall(
        shard,
        id,
        new ShardRead(options.sessionId(), new ReadRequest(id, options.priority(), selector, keys)),
        onReply);
  }

  /** Returns the shard of the keys of all {@code items}, or -1 if they span several. */
  private <T> int findCommonShard(List<T> items, Function<T, Key> keyGetter) {
    if (items.isEmpty()) {
      return readers.chooseAnyShard();
    }
    int shard = getShard(keyGetter.apply(items.getFirst()));
    for (int index = 1; index < items.size(); index++) {
      if (getShard(keyGetter.apply(items.get(index))) != shard) {
        return -1;
      }
    }
    return shard;
  }

  private int getShard(Key key) {
    return readers.getShard(BucketRange.getBucket(key.getPartitionHash()));
  }
}
