package io.sealstore.transaction.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.AdminMessage.TrimLease;
import io.sealstore.protocol.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.Map;

/** The offsets that backups still need. A lease outlives its connection, for a backup's restart. */
final class TrimLeases {
  private record Lease(long offset, long endNanos) {}

  private final Environment environment;
  private final Map<Long, Lease> leasesById = new LinkedHashMap<>();

  TrimLeases(Environment environment) {
    this.environment = environment;
    environment.addMessageHandler(TrimLease.class, (_, request) -> renewLease(request));
  }

  /** Returns the highest trim offset up to {@code trimOffset} that every lease allows. */
  long limitTrimOffset(long trimOffset) {
    removeExpiredLeases();
    return leasesById.values().stream().mapToLong(Lease::offset).reduce(trimOffset, Math::min);
  }

  private void renewLease(TrimLease request) {
    removeExpiredLeases();
    long endNanos = environment.getNanoTime() + MILLISECONDS.toNanos(request.leaseMillis());
    leasesById.put(request.requestId(), new Lease(request.offset(), endNanos));
  }

  private void removeExpiredLeases() {
    long nowNanos = environment.getNanoTime();
    leasesById.values().removeIf(lease -> nowNanos - lease.endNanos() >= 0);
  }
}
