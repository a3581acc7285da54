package io.sealstore.transaction.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.transaction.file.Manifest.VerdictFile;
import io.sealstore.transaction.replay.ReplaySnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates, merges and deletes the files of a shard. Only the tasks of one disk queue use it.
 *
 * <p>A manifest that lacked a run would lose its mutations. So after a failure every operation
 * fails, also one that was queued earlier, until {@link #deleteFiles} has succeeded.
 */
public final class FileSet {
  /** More show that the merges do not keep up with the flushes. */
  private static final int MAX_RUN_COUNT = 128;

  /**
   * The files after an operation.
   *
   * @param erasedOffset see {@link Manifest}
   */
  public record Status(long sizeBytes, int runCount, boolean needsMerge, long erasedOffset) {
    /** The status of a directory without files. */
    public static final Status EMPTY = new Status(0, 0, false, Long.MAX_VALUE);
  }

  @FunctionalInterface
  private interface Operation {
    void runOperation() throws IOException;
  }

  private final ShardFileSettings settings;
  private final DiskOwner owner;
  private final BucketRange buckets;
  private final OpenFiles mergeFiles = new OpenFiles();
  private long nextFileId;

  /** Oldest first. They start with those of the manifest. */
  private List<FileInfo> runs = new ArrayList<>();

  private @Nullable Manifest manifest;
  private @Nullable RunMerge merge;
  private long erasedOffset;

  /** What {@link #erasedOffset} becomes when the merge ends. */
  private long mergeErasedOffset;

  private boolean hasFailed;

  /** {@code firstFileId} must be random. */
  public FileSet(
      ShardFileSettings settings, DiskOwner owner, BucketRange buckets, long firstFileId) {
    this.settings = settings;
    this.owner = owner;
    this.buckets = buckets;
    this.nextFileId = firstFileId;
  }

  /** Continues with the files of the manifest. Returns null if none covers the buckets. */
  public @Nullable SavedShard openFiles(Directory directory) throws IOException {
    Manifest stored = Manifest.readManifest(directory, owner);
    if (stored == null || !stored.savepoint().buckets().contains(buckets)) {
      return null;
    }
    manifest = stored;
    runs = new ArrayList<>(stored.runs());
    erasedOffset = stored.erasedOffset();
    // After a crash of the process, the manifest's renaming may not be durable yet.
    directory.sync();
    deleteUnusedFiles(directory);
    return new SavedShard(directory, stored);
  }

  /** Starts an empty set, whose records will be those from {@code offset} on. */
  public Status startFiles(Directory directory, long offset, long expectedBytes)
      throws IOException {
    erasedOffset = offset;
    return runOperation(directory, () -> checkSpace(directory, expectedBytes, /* copyCount= */ 3));
  }

  /** Fails if the files should give their space to the log, or to other programs. */
  public Status checkSpace(Directory directory) throws IOException {
    return runOperation(directory, () -> {});
  }

  public Status addRun(Directory directory, MutationBuffer mutations) throws IOException {
    return runOperation(
        directory,
        () -> {
          if (runs.size() >= MAX_RUN_COUNT) {
            throw new IOException("the merges lag by runCount=" + runs.size());
          }
          try (var blocks = new BlockWriter(directory, nextFileId++)) {
            var writer = new RunWriter(blocks, settings.blockBytes(), runs.isEmpty());
            mutations.writeRun(writer);
            runs.add(writer.finishRun());
          }
        });
  }

  /**
   * Replaces the manifest. The runs must hold exactly the records at {@code savepoint}.
   *
   * @param verdicts those since the previous savepoint
   */
  public Status saveState(
      Directory directory, Savepoint savepoint, ReplaySnapshot tables, List<VerdictPage> verdicts)
      throws IOException {
    return runOperation(
        directory,
        () -> {
          List<VerdictFile> verdictFiles =
              new ArrayList<>(manifest == null ? List.of() : manifest.verdicts());
          verdictFiles.removeIf(file -> file.lastOffset() < savepoint.firstVerdictOffset());
          if (!verdicts.isEmpty()) {
            verdictFiles.add(
                new VerdictFile(savepoint.offset(), writeVerdicts(directory, verdicts)));
          }
          FileInfo tableFile = writeTables(directory, tables);
          replaceManifest(
              directory,
              new Manifest(savepoint, List.copyOf(runs), tableFile, verdictFiles, erasedOffset));
        });
  }

  /** Starts or continues a merge for one step, if one is due. */
  public Status continueMerge(Directory directory) throws IOException {
    return runOperation(
        directory,
        () -> {
          if (merge == null) {
            startMerge(directory);
          }
          FileInfo merged = merge == null ? null : merge.runStep(settings.getTaskBytes());
          if (merged != null) {
            finishMerge(directory, Objects.requireNonNull(merge), merged);
          }
        });
  }

  public Status deleteFiles(Directory directory) throws IOException {
    hasFailed = true;
    manifest = null;
    merge = null;
    runs.clear();
    mergeFiles.close();
    deleteUnusedFiles(directory);
    hasFailed = false;
    return Status.EMPTY;
  }

  private Status runOperation(Directory directory, Operation operation) throws IOException {
    if (hasFailed) {
      throw new IOException("an earlier operation on the files has failed");
    }
    hasFailed = true;
    checkSpace(directory, getSizeBytes(), /* copyCount= */ 2);
    operation.runOperation();
    hasFailed = false;
    boolean needsMerge = merge != null || findFirstMergeInput() >= 0;
    return new Status(getSizeBytes(), runs.size(), needsMerge, erasedOffset);
  }

  private void checkSpace(Directory directory, long sizeBytes, int copyCount) throws IOException {
    long freeBytes = directory.getFreeBytes();
    long requiredBytes = settings.minFreeBytes() + copyCount * sizeBytes;
    if (freeBytes < requiredBytes) {
      throw new IOException("freeBytes=" + freeBytes + " is below requiredBytes=" + requiredBytes);
    }
  }

  private FileInfo writeTables(Directory directory, ReplaySnapshot tables) throws IOException {
    try (var blocks = new BlockWriter(directory, nextFileId++)) {
      while (tables.hasNextPart()) {
        ByteBuffer part = tables.exportNextPart(settings.stepBytes());
        blocks.getOutput().addBytes(part.array(), part.position(), part.remaining());
        blocks.finishBlock(/* key= */ 0);
      }
      return blocks.finishFile();
    }
  }

  private FileInfo writeVerdicts(Directory directory, List<VerdictPage> pages) throws IOException {
    try (var blocks = new BlockWriter(directory, nextFileId++)) {
      for (VerdictPage page : pages) {
        byte[] encoded = RecordCodec.encode(page);
        blocks.getOutput().addBytes(encoded, 0, encoded.length);
        blocks.finishBlock(/* key= */ 0);
      }
      return blocks.finishFile();
    }
  }

  /** A merge with a later run would put mutations from after the savepoint into the manifest. */
  private List<FileInfo> listMergeableRuns() {
    return manifest == null ? runs : manifest.runs();
  }

  private int findFirstMergeInput() {
    return manifest != null && manifest.savepoint().requestOffset() > erasedOffset
        ? 0
        : RunMerge.findFirstInput(listMergeableRuns());
  }

  private void startMerge(Directory directory) throws IOException {
    int firstIndex = findFirstMergeInput();
    if (firstIndex < 0) {
      return;
    }
    boolean isOldest = firstIndex == 0;
    List<FileInfo> inputs = listMergeableRuns().subList(firstIndex, listMergeableRuns().size());
    merge =
        new RunMerge(
            directory, mergeFiles, inputs, buckets, nextFileId++, settings.blockBytes(), isOldest);
    mergeErasedOffset = isOldest && manifest != null ? manifest.savepoint().offset() : erasedOffset;
  }

  private void finishMerge(Directory directory, RunMerge finished, FileInfo merged)
      throws IOException {
    mergeFiles.close();
    merge = null;
    runs = finished.replaceInputs(runs, merged);
    erasedOffset = mergeErasedOffset;
    if (manifest == null) {
      deleteUnusedFiles(directory);
      return;
    }
    List<FileInfo> savedRuns = finished.replaceInputs(manifest.runs(), merged);
    replaceManifest(
        directory,
        new Manifest(
            manifest.savepoint(), savedRuns, manifest.tables(), manifest.verdicts(), erasedOffset));
  }

  private void replaceManifest(Directory directory, Manifest newManifest) throws IOException {
    newManifest.writeManifest(directory, owner);
    manifest = newManifest;
    deleteUnusedFiles(directory);
  }

  private void deleteUnusedFiles(Directory directory) throws IOException {
    Set<String> usedNames = new HashSet<>();
    listFiles().forEach(file -> usedNames.add(FileInfo.getFileName(file.id())));
    if (manifest != null) {
      usedNames.add(Manifest.FILE_NAME);
    }
    if (merge != null) {
      usedNames.add(FileInfo.getFileName(merge.getOutputId()));
    }
    List<String> names =
        directory.listFiles().stream()
            .filter(name -> name.startsWith(Directory.CACHE_PREFIX) && !usedNames.contains(name))
            .toList();
    for (String name : names) {
      directory.deleteFile(name);
    }
    if (!names.isEmpty()) {
      directory.sync(); // A power loss must not bring an erased value back.
    }
  }

  private Stream<FileInfo> listFiles() {
    return manifest == null
        ? runs.stream()
        : Stream.concat(runs.stream(), manifest.listStateFiles().stream());
  }

  private long getSizeBytes() {
    return listFiles().mapToLong(FileInfo::dataBytes).sum();
  }
}
