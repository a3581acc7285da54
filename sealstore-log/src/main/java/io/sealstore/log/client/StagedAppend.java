package io.sealstore.log.client;

/** An append that needs no step after its request. It is lost, too, if that gets no reply. */
public interface StagedAppend extends Append {
  int getRecordCount();

  /** Returns the entry as if the filter refused nothing. */
  byte[] createStagedEntry();

  /** Is called instead of {@link #createEntry}, unless the append is completed first. */
  void handleFilterOutput(byte[] output);
}
