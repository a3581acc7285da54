package io.sealstore.log;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A map for keys that are nearly consecutive, such as the ids of requests in flight. Neighboring
 * keys share a page, so a batch of requests reads adjacent slots, where a hash table has a cache
 * miss for each. A page is also as young as its values, so storing one needs no write barrier.
 */
public final class SequenceMap<V> {
  private static final int PAGE_BITS = 6;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;

  private static final class Page<V> {
    @SuppressWarnings("unchecked") // The array does not leave this class.
    final @Nullable V[] values = (V[]) new Object[PAGE_SIZE];

    /** One bit for each slot with a value. */
    long usedSlotMask;
  }

  private final Long2ObjectHashMap<Page<V>> pages = new Long2ObjectHashMap<>();

  public boolean isEmpty() {
    return pages.isEmpty();
  }

  public @Nullable V get(long key) {
    Page<V> page = pages.get(key >> PAGE_BITS);
    return page == null ? null : page.values[getSlot(key)];
  }

  public void put(long key, V value) {
    Page<V> page = pages.computeIfAbsent(key >> PAGE_BITS, (long _) -> new Page<>());
    page.values[getSlot(key)] = value;
    page.usedSlotMask |= 1L << getSlot(key);
  }

  /** Returns the value that {@code key} had, or null. */
  public @Nullable V remove(long key) {
    Page<V> page = pages.get(key >> PAGE_BITS);
    if (page == null) {
      return null;
    }
    V value = page.values[getSlot(key)];
    page.values[getSlot(key)] = null;
    page.usedSlotMask &= ~(1L << getSlot(key));
    if (page.usedSlotMask == 0) {
      pages.remove(key >> PAGE_BITS);
    }
    return value;
  }

  /** Returns a copy of the values, in the order of their keys. */
  public List<V> listValues() {
    List<V> values = new ArrayList<>();
    for (long pageIndex : pages.keySet().stream().sorted().toList()) {
      for (V value : pages.get(pageIndex).values) {
        if (value != null) {
          values.add(value);
        }
      }
    }
    return values;
  }

  private static int getSlot(long key) {
    return (int) key & (PAGE_SIZE - 1);
  }
}
