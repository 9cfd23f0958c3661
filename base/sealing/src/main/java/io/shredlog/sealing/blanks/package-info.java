/** Mends erased values' placeholders, so that readers' own decoders take them. */
package io.shredlog.sealing.blanks;
