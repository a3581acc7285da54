package io.sealstore.log.layout.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.Fixtures;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rule 4. */
class RecoveryQuorumTest {
  /**
   * Per member: N is a reply of the named incarnation, and R of a restarted one. L is a member that
   * is declared lost, O one that was in an earlier epoch, and - is no reply.
   */
  @ParameterizedTest
  @CsvSource({
    "1, NN-, true",
    "1, N--, false",
    "1, NR-, false",
    "1, RR-, false",
    "1, RRR, true",
    "1, NRR, true",
    "1, NN, true",
    "1, N-, false",
    "1, RR, true",
    "2, NNN--, true",
    "2, NNRR-, false",
    "2, RRRRR, true",
    "2, NN-, false",
    "2, NRRR, true",
    "1, RRL, true",
    "1, RL, true",
    "1, R-L, false",
    "1, RRO, false",
    "2, RRRLL, true",
    "2, RRRL-, false"
  })
  void requiresNamedMajorityOrAllRemainingMembers(
      int tolerance, String replies, boolean isExpected) {
    Group group =
        Fixtures.createGroup(
            IntStream.range(0, replies.length())
                .mapToObj(Integer::toString)
                .toArray(String[]::new));
    var quorum = new RecoveryQuorum();
    Layout layout = createLayout(2, tolerance, group);
    Map<String, Member> repliers = new HashMap<>();
    for (int index = 0; index < replies.length(); index++) {
      String nodeId = Integer.toString(index);
      switch (replies.charAt(index)) {
        case 'N' -> repliers.put(nodeId, new Member(nodeId, 1));
        case 'R' -> repliers.put(nodeId, new Member(nodeId, 2));
        case 'L' -> quorum.declareLost(layout, List.of(nodeId));
        case 'O' -> quorum.declareLost(createLayout(1, tolerance, group), List.of(nodeId));
        default -> {}
      }
    }

    assertThat(quorum.isReached(layout, group, repliers::get)).isEqualTo(isExpected);
  }

  private static Layout createLayout(long epoch, int tolerance, Group group) {
    return new Layout(epoch, tolerance, 1, 1, Layout.NONE.sequencer(), group, List.of(), List.of());
  }
}
