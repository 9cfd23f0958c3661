package io.shredlog.kafka.events;

import io.shredlog.kafka.wire.Peer;
import io.shredlog.partitions.FetchCodec;

/**
 * Gives each client library only a codec that it can't be installed without. A Fetch version proves
 * nothing: several clients claim one that allows zstd, and fail on it.
 */
final class ClientCodecs {
  private ClientCodecs() {}

  static FetchCodec of(Peer peer) {
    if (peer.address().isLoopbackAddress()) {
      // Bytes that stay on the machine cost less to send than to compress.
      return FetchCodec.NONE;
    }
    if (peer.isJava()) {
      // It is in the JDK. The other codecs' jars can be left out, and zstd's must unpack native
      // code.
      return FetchCodec.GZIP;
    }
    // librdkafka carries its own lz4, and can be built without zlib or zstd.
    return peer.isLibrdkafka() ? FetchCodec.LZ4 : FetchCodec.NONE;
  }
}
