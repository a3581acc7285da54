package io.sealstore.server;

import io.sealstore.log.layout.LayoutSettings;
import io.sealstore.log.storage.StorageSettings;
import io.sealstore.transaction.gateway.GatewaySettings;
import io.sealstore.transaction.reader.ReaderSettings;

/** The sizes and timeouts of all roles. Only the simulator and tests depart from the default. */
public record NodeSettings(
    LayoutSettings layout,
    StorageSettings storage,
    ReaderSettings reader,
    GatewaySettings gateway) {
  public static final NodeSettings DEFAULT =
      new NodeSettings(
          LayoutSettings.DEFAULT,
          StorageSettings.DEFAULT,
          ReaderSettings.DEFAULT,
          GatewaySettings.DEFAULT);
}
