package io.sealstore.log.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.Fixtures;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rule 4. */
class RecoveryQuorumTest {
  /** Per member: N is a reply of the named incarnation, R of a restarted one, and - is no reply. */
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
    "2, NRRR, true"
  })
  void requiresNamedMajorityOrAllMembers(int tolerance, String replies, boolean isExpected) {
    Group group =
        Fixtures.createGroup(
            IntStream.range(0, replies.length())
                .mapToObj(Integer::toString)
                .toArray(String[]::new));
    Map<String, Member> repliers = new HashMap<>();
    for (int index = 0; index < replies.length(); index++) {
      if (replies.charAt(index) != '-') {
        String nodeId = Integer.toString(index);
        repliers.put(nodeId, new Member(nodeId, replies.charAt(index) == 'N' ? 1 : 2));
      }
    }

    assertThat(RecoveryQuorum.isReached(group, tolerance, repliers::get)).isEqualTo(isExpected);
  }
}
