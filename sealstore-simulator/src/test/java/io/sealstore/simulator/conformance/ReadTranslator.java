package io.sealstore.simulator.conformance;

import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.RecordView;

/**
 * Translates a client's trace into a driver of spec/transaction_read.pml (rule 10). Before each
 * step, the model releases what the sequencer had released, so a barrier's watermark is the lowest
 * that rule 7 allows. The model's readers replay only as far as the snapshots of the replies.
 */
final class ReadTranslator {
  private final Driver driver = new Driver();
  private final ReleasedLog log;
  private final ModelRecords records;
  private int keyIndex;
  private boolean isValidated;
  private boolean hasSentRead;
  private boolean isReused;
  private long ownCommitPosition;

  private ReadTranslator(ClientTrace trace) {
    log = new ReleasedLog(driver, trace.decisions());
    records = log.records;
    driver.addInclude("transaction_read.pml");
  }

  static Driver translateTrace(ClientTrace trace) {
    var translator = new ReadTranslator(trace);
    try {
      trace.steps().forEach(translator::translateStep);
    } catch (OutsideModelException e) {
      translator.driver.setTruncationReason(e.getMessage());
    }
    return translator.driver;
  }

  private void translateStep(ClientTrace.TimedStep timed) {
    log.visitRecords(timed.releasedOffset(), this::releaseRecord);
    switch (timed.step()) {
      case ClientTrace.Call call -> {
        hasSentRead = false;
        driver.addAction("begin_transaction", call.readMode() == ReadMode.STALE ? 1 : 0);
      }
      case ClientTrace.FirstValue value -> {
        isReused = !hasSentRead;
        if (isReused) {
          driver.addAction("reuse_write", value.keyIndex());
        }
      }
      case ClientTrace.Transfer transfer -> translateMessage(transfer.message());
      case ClientTrace.Return step -> translateReturn(step.result());
    }
  }

  private void translateMessage(Message message) {
    switch (message) {
      case ReadRequest request -> translateRequest(request);
      case ReadReply reply -> translateReply(reply);
      case ValidateRequest request -> {
        expectAttempt(
            request.snapshot(), ModelRecords.translateHashes(request.reads().keyHashes()));
        driver.addAction("finish_without_writes");
        driver.addExpectation("phase == VALIDATING");
      }
      case ValidateReply reply -> {
        if (reply.outcome().verdict() == Verdict.COMMITTED) {
          refreshSnapshot(reply.snapshot()); // The client cannot tell whether the gateway did.
        }
        log.advanceReader(0, reply.snapshot());
        driver.addAction("validate_reads", 0);
        isValidated = expectEnd(reply.outcome().verdict());
      }
      case CommitReply reply when reply.isFromLog() -> expectEnd(reply.outcome().verdict());
      case CommitReply _ -> driver.addAction("abandon_attempt");
      case Refusal refusal -> throw new OutsideModelException("the client got " + refusal);
      default -> {}
    }
  }

  private void translateRequest(ReadRequest request) {
    keyIndex = RecordSource.KEYS.indexOf(request.keys().getFirst());
    isValidated = false;
    hasSentRead = true;
    if (request.selector().mode() == SnapshotSelector.Mode.FRESH) {
      driver.addAction("take_barrier");
    }
  }

  private void translateReply(ReadReply reply) {
    log.advanceReader(keyIndex, reply.snapshot());
    if (isReused) {
      isReused = false;
      driver.addAction("confirm_reuse", keyIndex);
      driver.addExpectation(
          reply.values().getFirst().version() == ownCommitPosition
              ? "attempt.snapshot == " + records.translatePosition(reply.snapshot())
              : "attempt.readKeys == 0");
      return;
    }
    driver.addAction("read_key", keyIndex);
    driver.addExpectation(
        "attempt.snapshot == %d && values[%d] == %d"
            .formatted(
                records.translatePosition(reply.snapshot()),
                keyIndex,
                records.translatePosition(reply.values().getFirst().version())));
  }

  private void translateReturn(TransactionResult<?> result) {
    if (result.kind() == TransactionResult.Kind.COMMITTED) {
      ownCommitPosition = result.position().value();
      driver.addStatements(
          "ownCommitPosition = %1$d; ownWritePositions[0] = %1$d"
              .formatted(records.translatePosition(ownCommitPosition)));
    } else if (!isValidated) {
      driver.addAction("finish_without_writes");
    }
    driver.addExpectation("phase == DONE");
  }

  private void releaseRecord(RecordView record) {
    if (record.getClientId() == ClientScript.OTHER_CLIENT_ID) {
      log.releaseRecord(record);
    } else {
      if (record.getSnapshot() > record.getOriginPosition()) {
        refreshSnapshot(record.getSnapshot());
      }
      expectAttempt(record.getSnapshot(), log.translateReads(record));
      driver.addAction("commit_attempt");
    }
  }

  private void refreshSnapshot(long snapshot) {
    log.advanceReader(0, snapshot);
    log.advanceReader(1, snapshot);
    driver.addAction("refresh_snapshot", records.translatePosition(snapshot));
  }

  private void expectAttempt(long snapshot, int readKeys) {
    driver.addExpectation(
        "attempt.snapshot == %d && attempt.readKeys == %d"
            .formatted(records.translatePosition(snapshot), readKeys));
  }

  /** Returns whether {@code verdict} ends the transaction. Any other leads to a retry. */
  private boolean expectEnd(Verdict verdict) {
    driver.addExpectation("phase == " + (verdict == Verdict.COMMITTED ? "DONE" : "READING"));
    return verdict == Verdict.COMMITTED;
  }
}
