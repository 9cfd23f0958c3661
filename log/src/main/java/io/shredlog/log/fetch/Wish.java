package io.shredlog.log.fetch;

import io.shredlog.log.FetchCodec;
import io.shredlog.log.View;

/**
 * What a consumer last asked of a partition. Consumers with equal wishes are sent the same bytes.
 *
 * @param quick whether it began in the quick lane
 */
record Wish(View view, FetchCodec codec, boolean quick) {}
