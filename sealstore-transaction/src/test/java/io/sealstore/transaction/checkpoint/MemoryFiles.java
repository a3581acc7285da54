package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.LiveFiles;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.FileMessage.InventoryRequest;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.FileMessage.ReadUpload;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The file service of a {@link MemoryLog}. It deletes each file as early as a trim allows. */
final class MemoryFiles {
  private record Upload(StoredFile file, ByteBuffer contents) {}

  private final Environment environment;
  private final Map<StoredFile, byte[]> contentsByFile = new HashMap<>();
  private final Map<Long, Upload> uploadsByRequestId = new HashMap<>();
  private final NavigableMap<Long, LiveFiles> listsByAnchorOffset = new TreeMap<>();

  MemoryFiles(Environment environment, long epoch) {
    this.environment = environment;
    environment.addMessageHandler(
        InventoryRequest.class,
        (sender, request) ->
            sender.send(
                new Inventory(
                    request.requestId(),
                    epoch,
                    environment.getSelf(),
                    0,
                    Long.MAX_VALUE,
                    true,
                    List.of(),
                    List.of())));
    environment.addMessageHandler(
        StoreFile.class,
        (sender, request) -> {
          StoredFile file = request.file();
          requestData(sender, new Upload(file, ByteBuffer.allocate((int) file.sizeBytes())));
        });
    environment.addMessageHandler(
        FileData.class, (sender, data) -> handleData(sender, data, epoch));
    environment.addMessageHandler(ReadFile.class, this::handleRead);
  }

  long getStoredBytes() {
    return contentsByFile.keySet().stream().mapToLong(StoredFile::sizeBytes).sum();
  }

  void handleTrim(Trim trim) {
    if (trim.anchorOffset() == 0) {
      return;
    }
    LiveFiles known = listsByAnchorOffset.putIfAbsent(trim.anchorOffset(), trim.files());
    if (known != null && !known.equals(trim.files())) {
      throw new AssertionError("two lists of files have anchorOffset=" + trim.anchorOffset());
    }
    if (!contentsByFile.keySet().containsAll(listsByAnchorOffset.lastEntry().getValue().files())) {
      throw new AssertionError("a file of anchorOffset=" + trim.anchorOffset() + " is missing");
    }
    var due = listsByAnchorOffset.floorEntry(trim.deletionOffset());
    if (due != null) {
      LiveFiles live = due.getValue();
      contentsByFile
          .keySet()
          .removeIf(
              file -> file.uploadOffset() < live.minUploadOffset() && !live.files().contains(file));
    }
  }

  private void requestData(Peer writer, Upload upload) {
    long requestId = environment.createRequestId();
    uploadsByRequestId.put(requestId, upload);
    int sizeBytes = Math.min(upload.contents().remaining(), FileMessage.MAX_READ_BYTES);
    writer.send(new ReadUpload(requestId, upload.file(), upload.contents().position(), sizeBytes));
  }

  private void handleData(Peer writer, FileData data, long epoch) {
    Upload upload = uploadsByRequestId.remove(data.requestId());
    if (upload == null || data.bytes().length == 0) {
      return;
    }
    if (upload.contents().put(data.bytes()).hasRemaining()) {
      requestData(writer, upload);
    } else if (FileHash.computeHash(upload.contents().array()).equals(upload.file().hash())) {
      contentsByFile.put(upload.file(), upload.contents().array());
      writer.send(new FileStored(epoch, environment.getSelf(), upload.file()));
    }
  }

  /** Returns no bytes if the file is deleted. */
  byte[] readRange(StoredFile file, long position, int sizeBytes) {
    byte[] contents = contentsByFile.get(file);
    return contents == null
        ? new byte[0]
        : Arrays.copyOfRange(contents, (int) position, (int) position + sizeBytes);
  }

  private void handleRead(Peer sender, ReadFile read) {
    sender.send(
        new FileData(read.requestId(), readRange(read.file(), read.position(), read.sizeBytes())));
  }
}
