package io.sealstore.simulator.conformance;

import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import java.util.List;

/** The calls and messages of one client that runs one transaction at a time, and the log. */
record ClientTrace(List<TimedStep> steps, List<Decision> decisions) {
  /** Something that the client does or sees. */
  sealed interface Step {}

  record Call(ReadMode readMode) implements Step {}

  /** A request when it is sent, or a reply when it is delivered. */
  record Transfer(Message message) implements Step {}

  /** The function has received its first value, of the key at {@code keyIndex}. */
  record FirstValue(int keyIndex) implements Step {}

  record Return(TransactionResult<?> result) implements Step {}

  /** A step and the last offset that was released at its time. */
  record TimedStep(Step step, long releasedOffset) {}
}
