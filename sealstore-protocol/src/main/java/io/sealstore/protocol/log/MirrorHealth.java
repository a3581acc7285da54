package io.sealstore.protocol.log;

import io.sealstore.protocol.codec.Varint;
import java.util.List;

/**
 * What the sequencer of a standby reports about its copy of the primary's log.
 *
 * @param lagMillis the age of the newest report of the primary's watermark that the copy has
 *     reached
 * @param silenceMillis the age of the last such report, reached or not
 * @param primaryWatermark that of the last report, or 0 if this node has had none
 * @param problems why the copy does not advance, or cannot be promoted
 */
public record MirrorHealth(
    @Varint long lagMillis,
    @Varint long silenceMillis,
    @Varint long primaryWatermark,
    List<ClusterStatus.Problem> problems) {
  public static final MirrorHealth NONE = new MirrorHealth(0, 0, 0, List.of());
}
