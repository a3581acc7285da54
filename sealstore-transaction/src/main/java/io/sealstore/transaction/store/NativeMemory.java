package io.sealstore.transaction.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Allocates and accesses memory outside the heap by address. One constant segment spans the address
 * space, so an access compiles to a plain load or store and is not checked against its allocation.
 */
@SuppressWarnings("restricted")
final class NativeMemory {
  static final long NULL = 0;
  static final int ADDRESS_BITS = 48;
  static final int HUGE_PAGE_BYTES = 2 << 20;

  private static final int MAX_KERNEL_PAGE_BYTES = 64 << 10;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final VarHandle ARRAY_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final MethodHandle ALIGNED_ALLOC =
      linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE =
      linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private NativeMemory() {}

  /** Returns uninitialized memory, in huge pages if {@code alignment} and the kernel allow it. */
  static long allocateMemory(long sizeBytes, long alignment) {
    long alignedSize = (sizeBytes + alignment - 1) & -alignment;
    long address;
    try {
      address = (long) ALIGNED_ALLOC.invokeExact(alignment, alignedSize);
    } catch (Throwable e) {
      throw new IllegalStateException("aligned_alloc failed for sizeBytes=" + sizeBytes, e);
    }
    if (address == NULL || (address + alignedSize) >>> ADDRESS_BITS != 0) {
      throw new OutOfMemoryError("cannot allocate sizeBytes=" + sizeBytes + " of native memory");
    }
    if (alignment >= HUGE_PAGE_BYTES) {
      adviseKernel(address, alignedSize, MADV_HUGEPAGE);
    }
    return address;
  }

  /**
   * Takes the page faults of a range. That changes no byte, so any thread may do it at any time,
   * even while the memory is written or after it has been freed.
   */
  static void populatePages(long address, long sizeBytes) {
    // Each call blocks the process's other changes to its mappings.
    for (long offset = 0; offset < sizeBytes; offset += HUGE_PAGE_BYTES) {
      adviseKernel(
          address + offset, Math.min(HUGE_PAGE_BYTES, sizeBytes - offset), MADV_POPULATE_WRITE);
    }
  }

  /** Lets the kernel reclaim a range that is aligned to its size. Its content becomes undefined. */
  static void releasePages(long address, long sizeBytes) {
    // The kernel would round a smaller size up, and discard the bytes that follow.
    if (sizeBytes >= MAX_KERNEL_PAGE_BYTES) {
      adviseKernel(address, sizeBytes, MADV_DONTNEED);
    }
  }

  static void freeMemory(long address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new IllegalStateException("free failed for address=" + address, e);
    }
  }

  static long getLong(long address) {
    return ALL.get(JAVA_LONG_UNALIGNED, address);
  }

  static void setLong(long address, long value) {
    ALL.set(JAVA_LONG_UNALIGNED, address, value);
  }

  static int getInt(long address) {
    return ALL.get(JAVA_INT_UNALIGNED, address);
  }

  static void setInt(long address, int value) {
    ALL.set(JAVA_INT_UNALIGNED, address, value);
  }

  /** Reads an address of {@link #ADDRESS_BITS} bits. */
  static long getAddress(long address) {
    return Integer.toUnsignedLong(getInt(address))
        | (long) ALL.get(JAVA_CHAR_UNALIGNED, address + Integer.BYTES) << Integer.SIZE;
  }

  static void setAddress(long address, long value) {
    setInt(address, (int) value);
    ALL.set(JAVA_CHAR_UNALIGNED, address + Integer.BYTES, (char) (value >>> Integer.SIZE));
  }

  static void clearBytes(long address, long sizeBytes) {
    ALL.asSlice(address, sizeBytes).fill((byte) 0);
  }

  /** The two ranges may overlap. */
  static void copyBytes(long source, long target, long sizeBytes) {
    MemorySegment.copy(ALL, source, ALL, target, sizeBytes);
  }

  static void copyFromArray(byte[] source, int offset, long target, int sizeBytes) {
    MemorySegment.copy(source, offset, ALL, JAVA_BYTE, target, sizeBytes);
  }

  static void copyToArray(long source, byte[] target, int offset, int sizeBytes) {
    MemorySegment.copy(ALL, JAVA_BYTE, source, target, offset, sizeBytes);
  }

  /** Compares part of {@code bytes} with as many bytes at {@code address}, as unsigned values. */
  static int compareBytes(byte[] bytes, int offset, long address, int sizeBytes) {
    if (sizeBytes < Long.BYTES) {
      for (int index = 0; index < sizeBytes; index++) {
        int order =
            Byte.compareUnsigned(bytes[offset + index], ALL.get(JAVA_BYTE, address + index));
        if (order != 0) {
          return order;
        }
      }
      return 0;
    }
    int lastIndex = sizeBytes - Long.BYTES;
    for (int index = 0; ; index = Math.min(index + Long.BYTES, lastIndex)) {
      long left = (long) ARRAY_LONGS.get(bytes, offset + index);
      long right = getLong(address + index);
      if (left != right) {
        return Long.compareUnsigned(toBigEndian(left), toBigEndian(right));
      }
      if (index == lastIndex) {
        return 0;
      }
    }
  }

  /** Advice affects only speed and memory use, so the result is ignored. */
  private static void adviseKernel(long address, long sizeBytes, int advice) {
    try {
      if (IS_LINUX) {
        int _ = (int) MADVISE.invokeExact(address, sizeBytes, advice);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("madvise failed for address=" + address, e);
    }
  }

  private static long toBigEndian(long word) {
    return ByteOrder.nativeOrder().equals(ByteOrder.BIG_ENDIAN) ? word : Long.reverseBytes(word);
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
