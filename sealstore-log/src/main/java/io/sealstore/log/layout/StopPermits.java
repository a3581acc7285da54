package io.sealstore.log.layout;

import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.StopPermitReply;
import io.sealstore.protocol.message.AdminMessage.StopPermitRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import org.jspecify.annotations.Nullable;

/** Lets overlapping {@code restart} commands stop one node at a time. */
final class StopPermits {
  private final Environment environment;
  private final NodeMonitor monitor;
  private @Nullable Member permittedMember;
  private long permitNanos;

  StopPermits(Environment environment, NodeMonitor monitor) {
    this.environment = environment;
    this.monitor = monitor;
  }

  void handleRequest(Peer sender, StopPermitRequest request) {
    boolean isOtherStopPending =
        permittedMember != null
            && request.runningMembers().contains(permittedMember)
            && environment.getNanoTime() - permitNanos < StopPermitRequest.PERMIT_NANOS;
    boolean isGranted =
        !isOtherStopPending && request.runningMembers().stream().allMatch(this::isRunning);
    if (isGranted) {
      permittedMember = request.member();
      permitNanos = environment.getNanoTime();
    }
    sender.send(new StopPermitReply(request.requestId(), isGranted));
  }

  private boolean isRunning(Member member) {
    return monitor.isUp(member) && !monitor.getHealth(member.nodeId()).isStopping();
  }
}
