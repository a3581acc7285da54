package io.sealstore.server.identity;

import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The start records that other nodes have last reported (rule 4). */
final class StartRecordReports {
  private final Map<String, LayoutReport> reportsByNodeId = new TreeMap<>();

  void addReport(LayoutReport report) {
    reportsByNodeId.put(report.server().nodeId(), report);
  }

  boolean hasReport(String nodeId) {
    return reportsByNodeId.containsKey(nodeId);
  }

  @Nullable Member findReporter(String nodeId) {
    LayoutReport report = reportsByNodeId.get(nodeId);
    return report == null ? null : report.server();
  }

  /** Returns the members of {@code group} that have the start record of the named incarnation. */
  List<String> listConfirmingNodeIds(Group group) {
    return selectNodeIds(
        group,
        (member, report) ->
            LongStream.of(report.startRecords())
                .anyMatch(incarnation -> incarnation == member.incarnation()));
  }

  /** Returns whether at most {@code tolerance} members of each group may lack the start record. */
  boolean confirmsGroups(List<Group> groups, int tolerance) {
    return groups.stream()
        .allMatch(
            group -> group.members().size() - listConfirmingNodeIds(group).size() <= tolerance);
  }

  /** Returns the members of {@code group} whose named incarnation has reported. */
  List<String> listNamedNodeIds(Group group) {
    return selectNodeIds(group, (member, report) -> member.equals(report.server()));
  }

  private List<String> selectNodeIds(Group group, BiPredicate<Member, LayoutReport> isSelected) {
    return group.selectNodeIds(member -> {
      LayoutReport report = reportsByNodeId.get(member.nodeId());
      return report != null && isSelected.test(member, report);
    });
  }
}
