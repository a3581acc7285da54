package io.sealstore.server.access;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.AdminMessage.TableSizesReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Scheduler;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transport.security.ClusterSettings;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway has just started. The test acts as the reader of a table that exceeds its quota. */
class TableQuotasTest {
  private static final long QUOTA_BYTES = 10_000;
  private static final Topology TOPOLOGY =
      new Topology(
          "test",
          1,
          1,
          1,
          List.of(
              new Topology.Node("gateway", List.of(Role.GATEWAY), "a", 0),
              new Topology.Node("reader", List.of(Role.READER), "b", 0)));

  private final Peer reader = new SilentPeer();
  private final StoppedScheduler scheduler = new StoppedScheduler();
  private final Environment environment =
      new Environment("gateway", scheduler, _ -> reader, new SplittableRandom(1));
  private final TableQuotas quotas = new TableQuotas(NodeContext.create(environment, TOPOLOGY));

  @BeforeEach
  void setQuota() {
    quotas.setSettings(ClusterSettings.EMPTY.withQuota("click", QUOTA_BYTES));
  }

  @Test
  void refusesPutAfterReaderHasReportedSize() {
    reportSize(2 * QUOTA_BYTES);

    assertThat(quotas.checkCommit(createPut()))
        .extracting(Refusal::detail)
        .asString()
        .contains("table=click");
    assertRefusal(Refusal.Reason.QUOTA_EXCEEDED);
  }

  /** A reader that loads its shard serves commits, but reports no sizes. */
  @Test
  void refusesPutWhileSizeIsUnknown() {
    assertRefusal(Refusal.Reason.UNAVAILABLE);

    reportSize(0);

    assertThat(quotas.checkCommit(createPut())).isNull();
  }

  @Test
  void admitsOnlyRemainingBytesWhileReaderReportsNothing() {
    long putBytes = createPut().transaction().getSizeBytes();
    reportSize(QUOTA_BYTES - 10 * putBytes);
    scheduler.nowNanos = SECONDS.toNanos(5);

    for (int count = 0; count < 10; count++) {
      assertThat(quotas.checkCommit(createPut())).isNull();
    }
    assertRefusal(Refusal.Reason.UNAVAILABLE);

    reportSize(QUOTA_BYTES - 1);
    assertThat(quotas.checkCommit(createPut())).isNull();
  }

  @Test
  void admitsPutIntoTableWithoutQuotaWhileSizesAreUnknown() {
    quotas.setSettings(ClusterSettings.EMPTY.withQuota("other", QUOTA_BYTES));

    assertThat(quotas.checkCommit(createPut())).isNull();
  }

  private void reportSize(long sizeBytes) {
    var size = new TableSize("click", /* recordCount= */ 1, sizeBytes);
    environment.deliverMessage(
        reader, new TableSizesReply(0, 0, 1, scheduler.nowNanos, List.of(size)));
  }

  private void assertRefusal(Refusal.Reason reason) {
    assertThat(quotas.checkCommit(createPut())).extracting(Refusal::reason).isEqualTo(reason);
  }

  private static CommitRequest createPut() {
    var put = Mutation.ofPut(Key.of("click", "a"), new byte[1]);
    var record =
        new TransactionRecord(
            new TransactionId(1, 0, 1), 0, 0, ReadSet.EMPTY, List.of(put), List.of());
    return new CommitRequest(1, Priority.NORMAL, /* isResubmission= */ false, record, List.of());
  }

  private static final class SilentPeer implements Peer {
    @Override
    public void send(Message message) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void disconnect() {}
  }

  private static final class StoppedScheduler implements Scheduler {
    long nowNanos;

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
      return 0;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {}
  }
}
