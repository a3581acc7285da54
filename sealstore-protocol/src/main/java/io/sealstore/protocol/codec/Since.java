package io.sealstore.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a message, component or enum constant that earlier versions lack. They decode such a
 * component as its default: the value whose encoding is all zeros. New constants come last.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface Since {
  /** The first version that has the element. */
  int value();

  /**
   * Whether an earlier version may omit the message, or a component that differs from its default.
   */
  boolean isIgnorable() default false;
}
