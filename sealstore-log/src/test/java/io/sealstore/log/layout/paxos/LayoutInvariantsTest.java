package io.sealstore.log.layout.paxos;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.sealstore.log.Fixtures;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Segment;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LayoutInvariantsTest {
  private static final Group GROUP = Fixtures.createGroup("a", "b", "c");
  private static final Segment FIRST = new Segment(1, 1, 10, 1, new long[] {4});
  private static final Segment SECOND = new Segment(2, 10, 20, 1, new long[0]);
  private static final Layout LAYOUT = createLayout(2, 10, List.of(GROUP), FIRST);

  static Stream<Layout> listInvalidSuccessors() {
    return Stream.of(
        createLayout(4, 20, List.of(GROUP), FIRST, SECOND),
        createLayout(3, 20, List.of(Fixtures.createGroup("a")), FIRST, SECOND),
        createLayout(3, 20, List.of(GROUP, GROUP), FIRST, SECOND),
        createLayout(3, 20, List.of(GROUP), SECOND),
        createLayout(3, 21, List.of(GROUP), FIRST, SECOND),
        createLayout(3, 20, List.of(GROUP), new Segment(1, 1, 10, 1, new long[] {5}), SECOND));
  }

  @Test
  void acceptsLayoutThatAppendsSegment() {
    Layout next = createLayout(3, 20, List.of(GROUP), FIRST, SECOND);

    assertThatNoException().isThrownBy(() -> LayoutInvariants.checkSuccessor(LAYOUT, next));
  }

  @ParameterizedTest
  @MethodSource("listInvalidSuccessors")
  void rejectsInvalidSuccessor(Layout next) {
    assertThatIllegalStateException()
        .isThrownBy(() -> LayoutInvariants.checkSuccessor(LAYOUT, next));
  }

  private static Layout createLayout(
      long epoch, long startOffset, List<Group> stripes, Segment... segments) {
    return new Layout(
        epoch, 1, startOffset, 1, Fixtures.createMember("a"), GROUP, stripes, List.of(segments));
  }
}
