package io.sealstore.protocol.log;

/** Proves that a cluster has become the primary of {@code term} (rule 19). */
public record SignedTerm(long term, long signature) {
  public static final SignedTerm NONE = new SignedTerm(0, 0);
}
