package io.sealstore.protocol;

/** A job that a node can host. */
public enum Role {
  LAYOUT,
  SEQUENCER,
  STORAGE,
  READER,
  GATEWAY
}
