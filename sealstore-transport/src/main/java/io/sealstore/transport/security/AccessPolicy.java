package io.sealstore.transport.security;

import static io.sealstore.transport.security.Access.ADMIN;
import static io.sealstore.transport.security.Access.MONITOR;
import static io.sealstore.transport.security.Access.READ_ONLY;
import static io.sealstore.transport.security.Access.READ_WRITE;
import static java.util.Map.entry;

import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.LogMessage;
import io.sealstore.protocol.message.ReaderMessage;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Says who may send each message type. Only a node may send a type that is not listed. */
public final class AccessPolicy {
  private static final Map<Class<?>, Access> REQUIRED_ACCESS =
      Map.ofEntries(
          entry(AdminMessage.MetricsRequest.class, MONITOR),
          entry(AdminMessage.TimeRequest.class, MONITOR),
          entry(AdminMessage.TraceRequest.class, MONITOR),
          entry(AdminMessage.StatusRequest.class, MONITOR),
          entry(AdminMessage.NodeListRequest.class, MONITOR),
          entry(AdminMessage.TableSizesRequest.class, MONITOR),
          entry(AdminMessage.FeedsRequest.class, MONITOR),
          entry(ClientMessage.TraceIdRequest.class, MONITOR),
          entry(ClientMessage.Ping.class, READ_ONLY),
          entry(ClientMessage.Backlog.class, READ_ONLY),
          entry(ClientMessage.ReadRequest.class, READ_ONLY),
          entry(ClientMessage.ScanRequest.class, READ_ONLY),
          entry(ClientMessage.TableScanRequest.class, READ_ONLY),
          entry(ClientMessage.ValidateRequest.class, READ_ONLY),
          entry(ClientMessage.ChangeRequest.class, READ_ONLY),
          entry(ClientMessage.FeedLookupRequest.class, READ_ONLY),
          entry(ClientMessage.FeedAcknowledgementRequest.class, READ_ONLY),
          entry(AdminMessage.WitnessRequest.class, READ_ONLY),
          entry(AdminMessage.HotKeysRequest.class, READ_ONLY),
          entry(AdminMessage.KeyLookupRequest.class, READ_ONLY),
          // A cancellation is a CommitRequest too.
          entry(ClientMessage.CommitRequest.class, READ_WRITE),
          entry(ClientMessage.CloseKeyRequest.class, READ_WRITE),
          entry(ClientMessage.ReserveRequest.class, READ_WRITE),
          entry(ClientMessage.UnreserveRequest.class, READ_WRITE),
          entry(AdminMessage.AdvanceRequest.class, ADMIN),
          entry(AdminMessage.BootstrapRequest.class, ADMIN),
          entry(AdminMessage.CheckpointRequest.class, ADMIN),
          entry(AdminMessage.DeclareLostRequest.class, ADMIN),
          entry(AdminMessage.AcceptLossRequest.class, ADMIN),
          entry(AdminMessage.FinalizeRequest.class, ADMIN),
          entry(AdminMessage.DrainRequest.class, ADMIN),
          entry(AdminMessage.ReplicationRequest.class, ADMIN),
          entry(AdminMessage.TermKeyRequest.class, ADMIN),
          entry(AdminMessage.ReloadRequest.class, ADMIN),
          entry(AdminMessage.ResetTimeRequest.class, ADMIN),
          entry(AdminMessage.ImportTimeRequest.class, ADMIN),
          entry(AdminMessage.RestartRequest.class, ADMIN),
          entry(AdminMessage.StopPermitRequest.class, ADMIN),
          entry(AdminMessage.DigestRequest.class, ADMIN),
          entry(AdminMessage.OutcomeRequest.class, ADMIN),
          entry(AdminMessage.ReplayRequest.class, ADMIN),
          entry(AdminMessage.EntryHeaderRequest.class, ADMIN),
          // A deposed cluster serves no reads, but its settings may have lost changes.
          entry(ReaderMessage.SettingsRequest.class, ADMIN),
          // A backup reads the log.
          entry(AdminMessage.TrimLease.class, ADMIN),
          entry(FileMessage.ReadFile.class, ADMIN),
          entry(FileMessage.InventoryRequest.class, ADMIN),
          entry(FileMessage.ErasureRequest.class, ADMIN),
          entry(LogMessage.AnchorRequest.class, ADMIN),
          entry(LogMessage.ReadEntries.class, ADMIN),
          entry(LogMessage.SubscribeEntries.class, ADMIN),
          entry(LogMessage.SubscribeReleases.class, ADMIN),
          entry(LogMessage.WatermarkRequest.class, ADMIN),
          entry(LogMessage.ConfirmRequest.class, ADMIN));

  private AccessPolicy() {}

  public static boolean isAllowed(Access access, Class<?> messageType) {
    return access == Access.NODE || access.includes(getRequiredAccess(messageType));
  }

  /** Returns why {@code identity} may not send {@code messageType}, or null if it may. */
  public static @Nullable String findDenial(Identity identity, Class<?> messageType) {
    return isAllowed(identity.access(), messageType)
        ? null
        : MessageGuard.DENIAL_PREFIX
            + "%s needs access=%s, but the sender has %s"
                .formatted(messageType.getSimpleName(), getRequiredAccess(messageType), identity);
  }

  public static Access getRequiredAccess(Class<?> messageType) {
    return REQUIRED_ACCESS.getOrDefault(messageType, Access.NODE);
  }
}
