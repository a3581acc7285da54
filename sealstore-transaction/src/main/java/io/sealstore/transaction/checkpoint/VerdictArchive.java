package io.sealstore.transaction.checkpoint;

import io.sealstore.transaction.file.VerdictPage;
import java.util.List;

/** The verdicts that the change feed needs, which a checkpoint keeps with the replay tables. */
public interface VerdictArchive {
  /** Returns the history from {@code fromOffset} on, in at least one page. */
  List<VerdictPage> exportPages(long fromOffset);

  void importPage(VerdictPage page);
}
