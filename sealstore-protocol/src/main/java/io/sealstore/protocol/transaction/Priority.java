package io.sealstore.protocol.transaction;

/** The order in which admission control refuses requests under overload, lowest first. */
public enum Priority {
  LOW,
  NORMAL,
  HIGH
}
