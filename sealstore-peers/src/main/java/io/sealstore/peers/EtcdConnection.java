package io.sealstore.peers;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.KV;
import io.etcd.jetcd.KeyValue;
import io.etcd.jetcd.Txn;
import io.etcd.jetcd.kv.GetResponse;
import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.DeleteOption;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import io.sealstore.Key;
import io.sealstore.bench.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Two round trips to the leader per commit: a read of all keys without a quorum check, then a
 * transaction that compares their revisions. Connections share HTTP/2 channels.
 */
record EtcdConnection(KV kv) implements PeerConnection {
  /** Each page costs the server a traversal of the whole remaining range. */
  private static final int SCAN_PAGE_SIZE = 500_000;

  private static final GetOption LOCAL_READ = GetOption.builder().withSerializable(true).build();

  static KV openChannel(String host, int port) {
    return Client.builder()
        .endpoints("http://" + host + ":" + port)
        .maxInboundMessageSize(Integer.MAX_VALUE)
        .build()
        .getKVClient();
  }

  @Override
  public Verdict runAttempt(Store.Operation operation) {
    List<ByteSequence> keys =
        operation.getReadKeys().stream().map(EtcdConnection::encodeKey).toList();
    Op[] reads = keys.stream().map(key -> Op.get(key, LOCAL_READ)).toArray(Op[]::new);
    List<GetResponse> responses = kv.txn().Then(reads).commit().join().getGetResponses();

    Txn transaction = kv.txn();
    List<Optional<byte[]>> values = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      Optional<KeyValue> row = responses.get(index).getKvs().stream().findFirst();
      values.add(row.map(present -> present.getValue().getBytes()));
      long revision = row.map(KeyValue::getModRevision).orElse(0L);
      transaction.If(new Cmp(keys.get(index), Cmp.Op.EQUAL, CmpTarget.modRevision(revision)));
    }
    WriteSet writes = WriteSet.collectWrites(operation, values);
    if (writes.isEmpty()) {
      return Verdict.DECLINED;
    }
    writes
        .changes()
        .forEach((key, value) ->
            transaction.Then(
                value.isPresent()
                    ? Op.put(encodeKey(key), ByteSequence.from(value.get()), PutOption.DEFAULT)
                    : Op.delete(encodeKey(key), DeleteOption.DEFAULT)));
    return transaction.commit().join().isSucceeded() ? Verdict.COMMITTED : Verdict.CONFLICT;
  }

  @Override
  public void scanTable(String table, BiConsumer<Key, byte[]> visitor) {
    GetOption range =
        GetOption.builder()
            .withRange(ByteSequence.from(PeerKeys.encodeTableEnd(table)))
            .withLimit(SCAN_PAGE_SIZE)
            .build();
    ByteSequence startKey = ByteSequence.from(PeerKeys.encodeTablePrefix(table));
    while (true) {
      GetResponse page = kv.get(startKey, range).join();
      for (KeyValue row : page.getKvs()) {
        visitor.accept(
            PeerKeys.decodeKey(table, row.getKey().getBytes()), row.getValue().getBytes());
      }
      if (!page.isMore()) {
        return;
      }
      startKey = page.getKvs().getLast().getKey().concat(ByteSequence.from(new byte[1]));
    }
  }

  /** The shared channel stays open until the process exits. */
  @Override
  public void close() {}

  private static ByteSequence encodeKey(Key key) {
    return ByteSequence.from(PeerKeys.encodeKey(key));
  }
}
