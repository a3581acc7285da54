package io.sealstore.simulator.disk;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.OutOfSpaceException;
import io.sealstore.log.disk.ReserveFiles;
import io.sealstore.simulator.runtime.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A node's data directory, which outlives its incarnations, and the faults that damage it. */
public final class SimulatedDirectory implements Directory {
  /** The unit that a power loss keeps, drops or garbles. It is scaled down like the files. */
  public static final int SECTOR_BYTES = 64;

  private static final long UNLIMITED_BYTES = 1L << 40;

  private final Simulation simulation;
  private final Map<String, SimulatedFile> files = new TreeMap<>();
  private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, SimulatedFile>>> unsyncedChanges = new ArrayList<>();
  private final List<String> damagedNames = new ArrayList<>();
  private List<SimulatedDirectory> fileSystem = List.of(this);

  private long capacityBytes = UNLIMITED_BYTES;
  private long quotaBytes = UNLIMITED_BYTES;
  private int maxFileCount = Integer.MAX_VALUE;
  private int operationsUntilCrash;
  private @Nullable Runnable crashAction;
  private boolean failsNextSync;
  private boolean hasDeviceCache;
  private boolean hasHadSpaceLimit;
  private boolean isDamaged;
  private boolean wasMember;

  public SimulatedDirectory(Simulation simulation) {
    this.simulation = simulation;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return new Handle(name, /* isCached= */ true);
  }

  @Override
  public DiskFile openUncachedFile(String name) throws IOException {
    return new Handle(name, /* isCached= */ false);
  }

  /** Writes through the page cache, which can fail in more ways than a direct write. */
  @Override
  public DiskFile openFileForBlockWrites(String name) throws IOException {
    return openFile(name);
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    SimulatedFile file = files.get(sourceName);
    if (file == null) {
      throw isDamaged
          ? new InjectedDiskFault("sourceName=" + sourceName + " was deleted")
          : new NoSuchFileException(sourceName);
    }
    changeEntries(entries -> {
      entries.remove(sourceName);
      entries.put(targetName, file);
    });
  }

  @Override
  public void deleteFile(String name) throws IOException {
    if (files.containsKey(name)) {
      changeEntries(entries -> entries.remove(name));
    }
  }

  @Override
  public void sync() throws IOException {
    beginOperation();
    unsyncedChanges.forEach(change -> change.accept(durableFiles));
    unsyncedChanges.clear();
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public void allocateFile(String name, long sizeBytes) throws IOException {
    SimulatedFile file = findOrCreateFile(name);
    checkSpace(sizeBytes - file.getSize());
    file.allocate(Math.toIntExact(sizeBytes));
  }

  /** Puts {@code directories} on one file system of {@code capacityBytes}. */
  public static void shareFileSystem(List<SimulatedDirectory> directories, long capacityBytes) {
    for (SimulatedDirectory directory : directories) {
      directory.fileSystem = directories;

      directory.capacityBytes = capacityBytes;
    }
  }

  /** Returns whether a fault has ever changed or lost data that was reported as durable. */
  public boolean isDamaged() {
    return isDamaged;
  }

  /** Returns whether the file {@code name} exists, and no random damage has hit that name. */
  public boolean hasUndamagedFile(String name) {
    return files.containsKey(name) && !damagedNames.contains(name);
  }

  /** Returns how often random damage has hit a file whose name passes {@code selector}. */
  public long countDamages(Predicate<String> selector) {
    return damagedNames.stream().filter(selector).count();
  }

  public boolean hasUnreadableSector(Predicate<String> selector) {
    return files.entrySet().stream()
        .anyMatch(entry -> selector.test(entry.getKey()) && entry.getValue().hasUnreadableSector());
  }

  /** Records that a layout has named an incarnation that ran on this directory. */
  public void markAsMember() {
    wasMember = true;
  }

  public boolean wasMember() {
    return wasMember;
  }

  public boolean hasDurableFile(String name) {
    return durableFiles.containsKey(name) && files.containsKey(name);
  }

  /** Returns a durable copy of the current contents, like a file system snapshot. */
  public SimulatedDirectory createCopy() {
    var copy = new SimulatedDirectory(simulation);
    files.forEach((name, file) -> copy.files.put(name, file.createCopy()));
    copy.durableFiles.putAll(copy.files);
    copy.isDamaged = isDamaged;
    copy.wasMember = wasMember;
    copy.damagedNames.addAll(damagedNames);
    return copy;
  }

  /** Keeps a random subset of the unsynced sectors and directory changes. */
  public void losePower() {
    for (Consumer<Map<String, SimulatedFile>> change : unsyncedChanges) {
      if (simulation.drawBoolean(0.5)) {
        change.accept(durableFiles);
      } else {
        simulation.countPath("disk_lost_directory_changes", 1);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    for (SimulatedFile file : files.values()) {
      simulation.countPath("disk_torn_files", file.losePower(simulation.getRandom()) ? 1 : 0);
    }
  }

  /** Leaves the node only {@code freeBytes}: another program also takes its pool of free files. */
  public void limitFreeBytes(long freeBytes) {
    for (SimulatedDirectory directory : fileSystem) {
      directory.files.keySet().removeIf(name -> name.endsWith(ReserveFiles.FREE_SUFFIX));
      directory.unsyncedChanges.add(
          entries -> entries.keySet().removeIf(name -> name.endsWith(ReserveFiles.FREE_SUFFIX)));
    }
    fillFileSystem(freeBytes);
  }

  /** Lets another program fill the file system except for {@code freeBytes}. */
  public void fillFileSystem(long freeBytes) {
    capacityBytes = getUsedBytes() + freeBytes;
  }

  /** Like {@link #fillFileSystem}, but {@link #getFreeBytes} does not show a quota. */
  public void setQuota(long freeBytes) {
    quotaBytes = getUsedBytes() + freeBytes;
  }

  /** Lets another program take all free inodes, so that only a deletion allows a new file. */
  public void exhaustInodes() {
    maxFileCount = files.size();
  }

  public boolean hasHadSpaceLimit() {
    return hasHadSpaceLimit
        || capacityBytes != UNLIMITED_BYTES
        || quotaBytes != UNLIMITED_BYTES
        || maxFileCount != Integer.MAX_VALUE;
  }

  public void removeSpaceLimit() {
    hasHadSpaceLimit = hasHadSpaceLimit();
    capacityBytes = UNLIMITED_BYTES;
    quotaBytes = UNLIMITED_BYTES;
    maxFileCount = Integer.MAX_VALUE;
  }

  /** Runs {@code action}, which must end the process, before the given later change or sync. */
  public void crashBeforeOperation(int operationCount, Runnable action) {
    operationsUntilCrash = operationCount;
    crashAction = action;
  }

  /** Makes the next fsync of a file fail. The unwritten data stays readable until a power loss. */
  public void failNextSync() {
    failsNextSync = true;
    hasDeviceCache = false;
  }

  /** Like {@link #failNextSync}, but a cache below the page cache serves the unwritten data too. */
  public void failNextFlush() {
    failsNextSync = true;
    hasDeviceCache = true;
  }

  public void cancelCrash() {
    crashAction = null;
  }

  public void cancelSyncFailure() {
    failsNextSync = false;
  }

  /** Flips one bit in a random non-empty file whose name passes {@code selector}, if any. */
  public void flipBit(Predicate<String> selector) {
    damageFile(
        selector,
        (_, file, position) -> file.flipBit(position, simulation.getRandom().nextInt(Byte.SIZE)));
  }

  /** Like {@link #flipBit}, but the page cache keeps the intact bytes. */
  public void flipBitOnDevice(Predicate<String> selector) {
    damageFile(
        selector,
        (_, file, position) ->
            file.flipBitOnDevice(position, simulation.getRandom().nextInt(Byte.SIZE)));
  }

  /** Like {@link #flipBit}, but every read of the sector fails until it is written again. */
  public void makeSectorUnreadable(Predicate<String> selector) {
    damageFile(selector, (_, file, position) -> file.makeSectorUnreadable(position));
  }

  /** Like {@link #makeSectorUnreadable}, for all sectors of the file {@code name}. */
  public void makeFileUnreadable(String name) {
    SimulatedFile file = Objects.requireNonNull(files.get(name));
    isDamaged = true;
    for (int position = 0; position < file.getSize(); position += SECTOR_BYTES) {
      file.makeSectorUnreadable(position);
    }
  }

  /** Makes all sectors readable again, as after a transient error. */
  public void endReadErrors() {
    files.values().forEach(SimulatedFile::endReadErrors);
  }

  /** Drops the clean pages of all files, so that reads show what the device holds. */
  public void evictPageCache() {
    files.values().forEach(SimulatedFile::evictCleanSectors);
  }

  /** Truncates a random non-empty file whose name passes {@code selector}, if any. */
  public void truncateFile(Predicate<String> selector) {
    damageFile(selector, (_, file, position) -> file.truncate(position));
  }

  /** Deletes a random non-empty file whose name passes {@code selector}, if any. */
  public void removeFile(Predicate<String> selector) {
    damageFile(
        selector,
        (name, _, _) -> {
          files.remove(name);
          unsyncedChanges.add(entries -> entries.remove(name));
        });
  }

  private SimulatedFile findOrCreateFile(String name) throws IOException {
    SimulatedFile existingFile = files.get(name);
    if (existingFile != null) {
      return existingFile;
    }
    if (files.size() >= maxFileCount) {
      throw new OutOfSpaceException("no inode left for name=" + name);
    }
    var file = new SimulatedFile();
    changeEntries(entries -> entries.put(name, file));
    return file;
  }

  private interface Damage {
    void applyDamage(String name, SimulatedFile file, int position);
  }

  private void damageFile(Predicate<String> selector, Damage damage) {
    List<String> names =
        files.entrySet().stream()
            .filter(entry -> selector.test(entry.getKey()) && entry.getValue().getContentSize() > 0)
            .map(Map.Entry::getKey)
            .toList();
    if (!names.isEmpty()) {
      String name = simulation.drawElement(names);
      SimulatedFile file = Objects.requireNonNull(files.get(name));
      int contentSize = file.getContentSize();
      // The most recent records are the least replicated ones.
      int position =
          simulation.drawBoolean(0.5)
              ? simulation.getRandom().nextInt(contentSize)
              : contentSize - (int) simulation.drawLogUniform(1, contentSize);
      simulation.writeTrace("damage file=" + name + " position=" + position);
      isDamaged = true;
      damagedNames.add(name);
      damage.applyDamage(name, file, position);
    }
  }

  private void checkSpace(long growthBytes) throws OutOfSpaceException {
    long limitBytes = Math.min(capacityBytes, quotaBytes);
    if (growthBytes > 0
        && limitBytes != UNLIMITED_BYTES
        && getUsedBytes() + growthBytes > limitBytes) {
      simulation.countPath("disk_out_of_space_errors", 1);
      throw new OutOfSpaceException("no space left for growthBytes=" + growthBytes);
    }
  }

  private long getUsedBytes() {
    long usedBytes = 0;
    for (SimulatedDirectory directory : fileSystem) {
      for (SimulatedFile file : directory.files.values()) {
        usedBytes += file.getSize();
      }
    }
    return usedBytes;
  }

  private void changeEntries(Consumer<Map<String, SimulatedFile>> change) throws IOException {
    beginOperation();
    change.accept(files);
    unsyncedChanges.add(change);
  }

  private void beginOperation() throws IOException {
    Runnable action = crashAction;
    if (action != null && --operationsUntilCrash <= 0) {
      crashAction = null;
      simulation.countPath("disk_interrupted_tasks", 1);
      action.run();
      throw new InjectedDiskFault("the process ended during this task");
    }
  }

  private final class Handle implements DiskFile {

    private final SimulatedFile file;
    private final boolean isCached;

    Handle(String name, boolean isCached) throws IOException {
      this.file = findOrCreateFile(name);
      this.isCached = isCached;
    }

    @Override
    public long getSize() {
      return file.getSize();
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      if (!file.isReadable(Math.toIntExact(position), target.remaining())) {
        simulation.countPath("disk_failed_reads", 1);
        throw new InjectedDiskFault("a sector from position=" + position + " on is unreadable");
      }
      int startIndex = target.position();
      if (isCached) {
        file.read(target, Math.toIntExact(position));
      } else {
        file.readDevice(target, Math.toIntExact(position));
      }
      file.readAllocatedZeros(target, Math.toIntExact(position) + target.position() - startIndex);
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      beginOperation();
      checkSpace(position + source.remaining() - file.getSize());
      file.write(source, Math.toIntExact(position));
    }

    @Override
    public void sync() throws IOException {
      beginOperation();
      if (failsNextSync) {
        failsNextSync = false;
        if (hasDeviceCache) {
          file.failFlush(simulation.getRandom());
          simulation.countPath("disk_failed_flushes", 1);
        } else {
          file.persistPartially(simulation.getRandom());
        }
        simulation.countPath("disk_failed_syncs", 1);
        throw new InjectedDiskFault("fsync failed");
      }
      file.sync();
    }

    @Override
    public void close() {}
  }
}
