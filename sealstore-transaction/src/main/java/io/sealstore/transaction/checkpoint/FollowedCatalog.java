package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.log.StoredFile;
import io.sealstore.transaction.file.CheckpointFile;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells a standby which files a manifest of the primary needs (rule 19). It may lack earlier
 * manifests, and then names more files, but never fewer.
 */
public final class FollowedCatalog {
  /** Only the chunks of older formats are located by their epoch. */
  private static final long NO_EPOCH = 0;

  private final CheckpointCatalog catalog = new CheckpointCatalog();
  private final long trimOffset;

  /** {@code trimOffset} is that of the standby. */
  public FollowedCatalog(long trimOffset) {
    this.trimOffset = trimOffset;
  }

  /** Returns whether the anchor of {@code anchorOffset} has added anything. */
  public boolean tryAddAnchor(long anchorOffset, byte[] anchor) {
    if (anchorOffset <= catalog.getAnchorOffset()) {
      return false;
    }
    catalog.addAnchor(anchor);
    return true;
  }

  /** The standby must hold the result of {@link #listAddedFiles}. */
  public void addManifest(long offset, byte[] entry) {
    if (!isTrimmed(entry)) {
      catalog.addManifest(NO_EPOCH, offset, entry);
    }
  }

  /** Returns the files that become live with the manifest {@code entry}. */
  public List<StoredFile> listAddedFiles(long offset, byte[] entry) {
    if (isTrimmed(entry)) {
      return List.of();
    }
    var next = new CheckpointCatalog();
    next.addAnchor(catalog.encodeAnchor());
    next.addManifest(NO_EPOCH, offset, entry);
    Set<StoredFile> heldFiles = streamFiles(catalog).collect(Collectors.toSet());
    return streamFiles(next).filter(file -> !heldFiles.contains(file)).distinct().toList();
  }

  /** Returns the files that the manifest {@code entry} has not taken over from an earlier one. */
  public static List<StoredFile> listUploadedFiles(byte[] entry) {
    FileManifest manifest = CheckpointEntries.decodeManifest(entry);
    return manifest.files().stream()
        .map(CheckpointFile::stored)
        .filter(file -> file.uploadOffset() >= manifest.header().startOffset())
        .toList();
  }

  /** No reader can replay from the start of such a manifest, so a later one outranks it. */
  private boolean isTrimmed(byte[] entry) {
    return CheckpointEntries.decodeManifestHeader(entry).startOffset() + 1 < trimOffset;
  }

  /** Unlike the live files, these include the slices of tables that the catalog lacks. */
  private static Stream<StoredFile> streamFiles(CheckpointCatalog source) {
    return source.listCheckpoints().stream()
        .flatMap(checkpoint -> checkpoint.manifest().files().stream())
        .map(CheckpointFile::stored);
  }
}
