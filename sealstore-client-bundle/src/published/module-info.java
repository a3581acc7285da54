/** The Java client of Sealstore. Start with {@link io.sealstore.client.SealstoreClient}. */
module io.sealstore.client {
  requires java.logging;
  requires java.naming;
  requires java.sql;
  requires java.xml;
  // The default provider of elliptic curves up to Java 21.
  requires jdk.crypto.ec;
  requires jdk.unsupported;
  requires org.slf4j;
  requires static java.management;
  requires static jdk.jfr;
  requires static org.jspecify;

  exports io.sealstore;
  exports io.sealstore.client;
  exports io.sealstore.protocol.transaction;
}
