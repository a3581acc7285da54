package io.sealstore.simulator;

import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.ReadUpload;
import io.sealstore.protocol.message.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Reassembles the contents of stored files from the messages of their uploads. */
public final class UploadedFiles {
  private final Map<Long, ReadUpload> readsByRequestId = new HashMap<>();
  private final Map<StoredFile, byte[]> contentsByFile = new HashMap<>();

  public void observeMessage(Message message) {
    if (message instanceof ReadUpload read) {
      readsByRequestId.put(read.requestId(), read);
    } else if (message instanceof FileData data && readsByRequestId.containsKey(data.requestId())) {
      ReadUpload read = readsByRequestId.get(data.requestId());
      byte[] contents =
          contentsByFile.computeIfAbsent(read.file(), file -> new byte[(int) file.sizeBytes()]);
      System.arraycopy(data.bytes(), 0, contents, (int) read.position(), data.bytes().length);
    }
  }

  public byte[] getContents(StoredFile file) {
    return Objects.requireNonNull(contentsByFile.get(file));
  }
}
