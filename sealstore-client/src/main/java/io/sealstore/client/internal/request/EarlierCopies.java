package io.sealstore.client.internal.request;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ids under which outstanding reads were sent before their last copy. A read that takes longer
 * than its resend timeout would otherwise never get the reply that it waits for.
 */
final class EarlierCopies {
  private static final int MIN_PURGE_SIZE = 16;

  private record Copy(Request request, int submissionCount) {}

  private final RequestTable table;
  private final Map<Long, Copy> copiesById = new HashMap<>();
  private int purgeSize = MIN_PURGE_SIZE;

  EarlierCopies(RequestTable table) {
    this.table = table;
  }

  /** Adds the current copy of {@code request}. */
  void addCopy(Request request) {
    if (copiesById.size() >= purgeSize) {
      purgeCopies();
    }
    copiesById.put(request.getRequestId(), new Copy(request, request.getSubmissionCount()));
  }

  @Nullable Request findRequest(long requestId) {
    Copy copy = copiesById.get(requestId);
    return copy != null && isOutstanding(copy) ? copy.request() : null;
  }

  /** Forgets the copies of finished requests. */
  void purgeCopies() {
    copiesById.values().removeIf(copy -> !isOutstanding(copy));
    purgeSize = MIN_PURGE_SIZE + 2 * copiesById.size();
  }

  /** A later submission of the same object sends another message. */
  private boolean isOutstanding(Copy copy) {
    Request request = copy.request();
    return copy.submissionCount() == request.getSubmissionCount()
        && request.equals(table.findRequest(request.getRequestId()));
  }
}
