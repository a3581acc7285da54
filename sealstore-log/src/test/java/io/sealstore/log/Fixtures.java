package io.sealstore.log;

import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.Segment;
import java.util.Arrays;
import java.util.List;

/** Builds the layouts and replies of the tests. The named incarnation of every node is 1. */
public final class Fixtures {
  private Fixtures() {}

  public static Member createMember(String nodeId) {
    return new Member(nodeId, 1);
  }

  public static Group createGroup(String... nodeIds) {
    return new Group(Arrays.stream(nodeIds).map(Fixtures::createMember).toList());
  }

  /** Returns a layout for f=1 whose layout servers are a, b and c. */
  public static Layout createLayout(
      long epoch, long startOffset, List<Group> stripes, Segment... segments) {
    return new Layout(
        epoch,
        1,
        startOffset,
        Layout.FIRST_OFFSET,
        createMember("a"),
        createGroup("a", "b", "c"),
        stripes,
        List.of(segments));
  }
}
