package io.sealstore.server.identity;

import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The start records that other nodes have last reported (rule 4). */
final class StartRecordReports {
  private final Map<String, long[]> startRecordsByNodeId = new TreeMap<>();

  void addReport(LayoutReport report) {
    startRecordsByNodeId.put(report.server().nodeId(), report.startRecords());
  }

  boolean hasReport(String nodeId) {
    return startRecordsByNodeId.containsKey(nodeId);
  }

  /** Returns the members of {@code group} that have the start record of the named incarnation. */
  List<String> listConfirmingNodeIds(Group group) {
    return group.selectNodeIds(member ->
        LongStream.of(startRecordsByNodeId.getOrDefault(member.nodeId(), new long[0]))
            .anyMatch(incarnation -> incarnation == member.incarnation()));
  }
}
