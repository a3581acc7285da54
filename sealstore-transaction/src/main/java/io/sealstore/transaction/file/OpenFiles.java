package io.sealstore.transaction.file;

import io.sealstore.log.disk.Directory;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Files that are closed together. They stay readable after their deletion. */
final class OpenFiles implements Closeable {
  private final List<Closeable> files = new ArrayList<>();

  <T extends Closeable> T addFile(T file) {
    files.add(file);
    return file;
  }

  List<BlockFile> openFiles(Directory directory, List<FileInfo> infos) throws IOException {
    List<BlockFile> opened = new ArrayList<>();
    for (FileInfo info : infos) {
      opened.add(addFile(BlockFile.openFile(directory, info)));
    }
    return opened;
  }

  @Override
  public void close() throws IOException {
    while (!files.isEmpty()) {
      files.removeLast().close();
    }
  }
}
