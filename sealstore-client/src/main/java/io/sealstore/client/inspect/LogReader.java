package io.sealstore.client.inspect;

import io.sealstore.Position;
import io.sealstore.client.inspect.LogEntry.LogRecord;
import io.sealstore.client.internal.transaction.PrintableIds;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.message.AdminMessage.EntryHeaderReply;
import io.sealstore.protocol.message.AdminMessage.EntryHeaderReply.RecordId;
import io.sealstore.protocol.message.AdminMessage.EntryHeaderRequest;
import io.sealstore.protocol.message.AdminMessage.ReplayReply;
import io.sealstore.protocol.message.AdminMessage.ReplayRequest;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReplayedOffset;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Joins one reader's verdicts and digests with the stored entries. */
final class LogReader {
  private final NodeQueries queries;
  private final String readerId;
  private final List<String> storageIds;

  /** Uses {@code nodeId} for each of the two roles that it has, and any node for the other. */
  LogReader(NodeQueries queries, @Nullable String nodeId) throws IOException {
    Topology.Node node = nodeId == null ? null : queries.topology.getNode(nodeId);
    if (node != null && !node.hasRole(Role.READER) && !node.hasRole(Role.STORAGE)) {
      throw new IllegalArgumentException(
          "node=" + nodeId + " has roles=" + node.roles() + ", and neither READER nor STORAGE");
    }
    this.queries = queries;
    this.readerId =
        node != null && node.hasRole(Role.READER)
            ? node.id()
            : queries.findLeadingReader().getKey();
    this.storageIds =
        node != null && node.hasRole(Role.STORAGE)
            ? List.of(node.id())
            : queries.topology.getNodeIds(Role.STORAGE);
  }

  List<LogEntry> readLastEntries(int count) throws IOException {
    ReplayReply range = fetchPage(0, 0);
    return readEntries(Math.max(range.trimOffset(), range.endOffset() - count), count);
  }

  List<LogEntry> readEntries(long fromOffset, int count) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    while (entries.size() < count) {
      long offset = entries.isEmpty() ? fromOffset : entries.get(entries.size() - 1).offset() + 1;
      ReplayReply page = fetchPage(offset, count - entries.size());
      if (offset < page.trimOffset()) {
        throw new IOException("offset=" + offset + " is below trimOffset=" + page.trimOffset());
      } else if (page.offsets().isEmpty()) {
        break;
      }
      Map<Long, String> entryDigests = fetchEntryDigests(page.offsets());
      for (ReplayedOffset replayed : page.offsets()) {
        entries.add(describeEntry(replayed, entryDigests.get(replayed.offset())));
      }
    }
    return entries;
  }

  private ReplayReply fetchPage(long offset, int count) throws IOException {
    return queries.sendRequest(
        readerId, id -> new ReplayRequest(id, offset, count), ReplayReply.class);
  }

  private Map<Long, String> fetchEntryDigests(List<ReplayedOffset> offsets) throws IOException {
    Map<Long, String> digests = new HashMap<>();
    for (String nodeId : storageIds) {
      List<ReplayedOffset> pending =
          offsets.stream().filter(offset -> !digests.containsKey(offset.offset())).toList();
      try {
        NodeQueries.waitForResult(queries.copyReader.readCopies(nodeId, pending))
            .forEach((offset, copy) -> {
              if (copy.length > 0) {
                digests.put(offset, Entries.computeDigest(copy));
              }
            });
      } catch (IOException e) {
        if (storageIds.size() == 1) {
          throw e;
        }
      }
    }
    return digests;
  }

  private LogEntry describeEntry(ReplayedOffset replayed, @Nullable String entryDigest)
      throws IOException {
    EntryHeaderReply header =
        replayed.isNoOp()
            ? new EntryHeaderReply(0, LogEntry.NO_OP, 0, List.of())
            : queries.sendRequest(
                readerId,
                id -> new EntryHeaderRequest(id, replayed.offset()),
                EntryHeaderReply.class);
    StateDigests digests = replayed.digests().isEmpty() ? null : replayed.digests().get(0);
    return new LogEntry(
        replayed.offset(),
        replayed.epoch(),
        header.kind(),
        header.timeMillis() == 0 ? null : Instant.ofEpochMilli(header.timeMillis()),
        entryDigest,
        digests == null ? null : HexFormat.of().toHexDigits(digests.verdictDigest()),
        queries.topology.getNode(readerId).shard(),
        digests == null ? null : HexFormat.of().toHexDigits(digests.recordDigest()),
        describeRecords(replayed, header.recordIds()));
  }

  private List<LogRecord> describeRecords(ReplayedOffset replayed, List<RecordId> ids) {
    Map<Integer, Outcome> outcomes = new HashMap<>();
    replayed.skippedRecords().forEach(record -> outcomes.put(record.index(), record.outcome()));
    List<LogRecord> records = new ArrayList<>();
    for (int index = 0; index < ids.size(); index++) {
      long position = Position.pack(replayed.offset(), index);
      RecordId id = ids.get(index);
      String transactionId =
          PrintableIds.formatId(
              TransactionRecord.ofCancellation(id.id(), id.originPosition()), queries.getLogId());
      Outcome outcome = outcomes.getOrDefault(index, new Outcome(Verdict.COMMITTED, position, 0));
      records.add(
          replayed.hasVerdicts()
              ? new LogRecord(position, transactionId, outcome.verdict(), outcome.position())
              : new LogRecord(position, transactionId, null, null));
    }
    return records;
  }
}
