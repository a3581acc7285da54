package io.sealstore.tools.upgrade;

import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.server.upgrade.DirectoryReport;
import io.sealstore.tools.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A directory with one {@link DirectoryReport} per node, which is copied between hosts. */
record ReportFiles(Path directory) {
  /** Reports are temporary, so no earlier version is read. */
  private static final int FORMAT_VERSION = 2;

  /** Keeps an outdated report, as the only sign that those of the other hosts are outdated too. */
  void writeReport(DirectoryReport report) throws IOException {
    if (!readReport(report.owner()).map(report::isUnchangedSince).orElse(true)) {
      throw new IOException(
          "the data directory has changed since report=%s was written. Delete all reports on every host, and start again"
              .formatted(getPath(report.owner())));
    }
    DurableFiles.createPublicDirectories(directory);
    DurableFiles.replacePublicFile(
        getPath(report.owner()), createEnvelope(report.owner()).encode(report));
  }

  Optional<DirectoryReport> readReport(DiskOwner owner) throws IOException {
    Path path = getPath(owner);
    if (Files.notExists(path)) {
      return Optional.empty();
    }
    return Optional.of(
        createEnvelope(owner)
            .decode(path.toString(), Files.readAllBytes(path))
            .orElseThrow(() -> new IOException("report=" + path + " is damaged; copy it again")));
  }

  private Path getPath(DiskOwner owner) {
    return directory.resolve(owner.nodeId() + ".report");
  }

  private static Envelope<DirectoryReport> createEnvelope(DiskOwner owner) {
    return new Envelope<>(DirectoryReport.class, FORMAT_VERSION, owner);
  }
}
