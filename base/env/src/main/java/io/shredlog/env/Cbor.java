package io.shredlog.env;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;
import tools.jackson.dataformat.cbor.CBORWriteFeature;

/** The CBOR codec of one type. Its writer and reader are built only when first used. */
final class Cbor<T> implements Codec<T> {
  private static final class Shared {
    // The default pool of buffers is one queue, for which all threads contend.
    static final ObjectMapper MAPPER =
        CBORMapper.builder(
                CBORFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build())
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            // Half a surrogate pair in a name must not fail whatever task is encoding it.
            .enable(CBORWriteFeature.LENIENT_UTF_ENCODING)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .changeDefaultPropertyInclusion(
                inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .build();
  }

  private static final class InPieces {
    static final ObjectMapper MAPPER =
        Shared.MAPPER.rebuild().addModule(TextPieces.module()).build();
  }

  private final Class<T> type;
  private final boolean longTexts;
  private volatile @Nullable ObjectWriter writer;
  private volatile @Nullable ObjectReader reader;

  Cbor(Class<T> type, boolean longTexts) {
    this.type = type;
    this.longTexts = longTexts;
  }

  private ObjectMapper mapper() {
    return longTexts ? InPieces.MAPPER : Shared.MAPPER;
  }

  @Override
  public byte[] encode(T value) {
    ObjectWriter known = writer;
    if (known == null) {
      known = mapper().writerFor(type);
      writer = known;
    }
    return known.writeValueAsBytes(value);
  }

  @Override
  public T decode(byte[] bytes) {
    ObjectReader known = reader;
    if (known == null) {
      known = mapper().readerFor(type);
      reader = known;
    }
    return known.readValue(bytes);
  }
}
