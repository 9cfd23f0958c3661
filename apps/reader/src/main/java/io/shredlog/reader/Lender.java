package io.shredlog.reader;

import io.shredlog.sealing.lending.Lending.Blank;
import io.shredlog.sealing.lending.Lending.KeyReply;
import io.shredlog.sealing.lending.Lending.KeyRequest;
import io.shredlog.sealing.lending.Lending.Renewal;
import io.shredlog.sealing.lending.Lending.Renewed;
import io.shredlog.sealing.lending.Lending.SourceReply;

/** The cluster, as a reader sees it. Each call blocks, or throws a {@link ReaderException}. */
interface Lender extends AutoCloseable {
  Renewed renew(Renewal renewal);

  KeyReply keys(KeyRequest request);

  Blank blank(Blank stored);

  SourceReply source(String stream);

  @Override
  default void close() {}
}
