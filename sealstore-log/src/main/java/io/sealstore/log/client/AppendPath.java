package io.sealstore.log.client;

/**
 * When an entry travels to its stripe. An offset holds back all later ones until its entry is
 * durable, so the later it is assigned, the less a slow sender delays others.
 */
public enum AppendPath {
  /** After the offset is granted. It costs the replicas no merge. */
  DIRECT,
  /** While the sequencer binds it to an offset. It has the fewest hops. */
  STAGED,
  /** Before the sequencer hears of it. For an entry that is large or not urgent. */
  TRANSFERRED
}
