package io.sealstore.client.inspect;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The comparison of all nodes over the offsets {@code [fromOffset, toOffset)}.
 *
 * @param consistent whether there is no difference; a missing copy is not a difference
 * @param complete whether every node answered, and no trim removed an offset before its turn
 * @param trimOffset above {@code fromOffset} after such a trim: some offsets below it were skipped
 * @param fileCopyCount the copies of stored files that were read
 * @param missingFileCopyCount the copies that members lack or have found damaged
 * @param differences the first few: two values for one offset or file, or one that no node has
 */
public record LogVerification(
    boolean consistent,
    boolean complete,
    long fromOffset,
    long toOffset,
    long trimOffset,
    long noOpCount,
    long fileCopyCount,
    long missingFileCopyCount,
    long differenceCount,
    List<String> differences,
    List<NodeResult> nodes) {

  /**
   * The part of one node.
   *
   * @param entryCount the stored entries that were compared
   * @param missingEntryCount the entries of its stripe that it lacks, for example during a repair
   * @param digestCount the offsets at which its reader's digests were compared
   * @param error why it stopped taking part
   */
  public record NodeResult(
      String id,
      long entryCount,
      long missingEntryCount,
      long digestCount,
      @Nullable String error) {}

  /** Returns the result as lines of text. */
  public String formatSummary() {
    var text =
        new StringBuilder(
            "Log offsets [%s, %s): %s, noOpCount=%s, entryCopyCount=%s, digestCount=%s"
                .formatted(
                    fromOffset,
                    toOffset,
                    consistent ? "no difference" : "DIFFERENT, differenceCount=" + differenceCount,
                    noOpCount,
                    nodes.stream().mapToLong(NodeResult::entryCount).sum(),
                    nodes.stream().mapToLong(NodeResult::digestCount).sum()));
    text.append(", fileCopyCount=" + fileCopyCount);
    if (missingFileCopyCount > 0) {
      text.append("\nThe members lack missingFileCopyCount=" + missingFileCopyCount);
    }
    if (trimOffset > fromOffset) {
      text.append(
          "\nINCOMPLETE: a trim removed offsets below trimOffset="
              + trimOffset
              + " before they were compared");
    }
    for (NodeResult node : nodes) {
      if (node.missingEntryCount() > 0) {
        text.append("\n" + node.id() + " has missingEntryCount=" + node.missingEntryCount());
      }
      if (node.error() != null) {
        text.append("\n" + node.id() + " was not compared completely: " + node.error());
      }
    }
    differences.forEach(difference -> text.append('\n').append(difference));
    return text.toString();
  }
}
