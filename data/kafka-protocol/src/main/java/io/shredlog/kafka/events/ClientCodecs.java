package io.shredlog.kafka.events;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.FetchCodec;

/**
 * Gives a consumer the codec that it has declared, or else only one that its library can't be
 * installed without. A Fetch version proves nothing: several clients claim one that allows zstd,
 * and fail on it.
 */
final class ClientCodecs {
  private static final int FIRST_VERSION_WITH_ZSTD = 10;

  private ClientCodecs() {}

  /** For one stream of a fetch. */
  static FetchCodec of(Request<?> request, StreamInfo stream, Image image) {
    // Batches with append times are cut up for each reader, so nothing compressed could be shared.
    if (stream.appendTime()) {
      return FetchCodec.NONE;
    }
    ConsumerInfo consumer =
        image.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), request.consumer()));
    return switch (consumer == null ? null : consumer.habits().compression()) {
      case null -> of(request.peer());
      case NONE -> FetchCodec.NONE;
      case GZIP -> FetchCodec.DECLARED_GZIP;
      case LZ4 -> FetchCodec.DECLARED_LZ4;
      case ZSTD ->
          request.requestVersion() >= FIRST_VERSION_WITH_ZSTD
              ? FetchCodec.DECLARED_ZSTD
              : FetchCodec.NONE;
    };
  }

  private static FetchCodec of(Peer peer) {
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
