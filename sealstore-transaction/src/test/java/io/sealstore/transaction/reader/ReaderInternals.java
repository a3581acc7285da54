package io.sealstore.transaction.reader;

import io.sealstore.transaction.store.RecordStore;

/** Gives the tests of other packages access to the state of a reader. */
public final class ReaderInternals {
  private ReaderInternals() {}

  public static RecordStore getStore(Reader reader) {
    return reader.getState().getStore();
  }
}
