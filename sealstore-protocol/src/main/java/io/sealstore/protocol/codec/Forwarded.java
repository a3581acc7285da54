package io.sealstore.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a list of records that a node passes on without using it. It is encoded with its size in
 * bytes, and decoded as an {@link EncodedList}. A node may forward it to a peer of another version,
 * so its records cannot gain a component.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Forwarded {}
