package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Runs {@code onReadError} for each failed read, which a {@link BlockReader} would hide. */
record ObservedDirectory(Directory directory, Runnable onReadError) implements Directory {
  @Override
  public List<String> listFiles() throws IOException {
    return directory.listFiles();
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return new ObservedFile(directory.openFile(name), onReadError);
  }

  @Override
  public DiskFile openUncachedFile(String name) throws IOException {
    return new ObservedFile(directory.openUncachedFile(name), onReadError);
  }

  @Override
  public DiskFile openFileForBlockWrites(String name) throws IOException {
    return directory.openFileForBlockWrites(name);
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    directory.renameFile(sourceName, targetName);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    directory.deleteFile(name);
  }

  @Override
  public void sync() throws IOException {
    directory.sync();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return directory.getFreeBytes();
  }

  @Override
  public long probeSpace(long sizeBytes) throws IOException {
    return directory.probeSpace(sizeBytes);
  }

  @Override
  public long getFileSystemId() throws IOException {
    return directory.getFileSystemId();
  }

  private record ObservedFile(DiskFile file, Runnable onReadError) implements DiskFile {
    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      try {
        file.read(target, position);
      } catch (IOException e) {
        onReadError.run();
        throw e;
      }
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      file.write(source, position);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
