package io.shredlog.backup.client;

import io.shredlog.backup.api.Manifest.Chunk;
import io.shredlog.env.Codec;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.schemas.SchemaRoutes.Page;
import java.util.ArrayList;
import java.util.List;

/** Moves a cluster's schemas to a backup and back. Like policies, they are not encrypted there. */
final class SchemaChunks {
  private static final Codec<Page> CODEC = Codec.cbor(Page.class);

  private SchemaChunks() {}

  /** Stores the rows from one number up to another. */
  interface Writer {
    Chunk write(long from, long to, byte[] bytes);
  }

  static List<Chunk> save(AdminCalls admin, Writer writer) {
    var chunks = new ArrayList<Chunk>();
    for (int next = 0; ; ) {
      Page page = admin.call(SchemaRoutes.SAVE, new SchemaRoutes.From(next));
      if (page.rows().isEmpty()) {
        return chunks;
      }
      chunks.add(writer.write(next, (long) next + page.rows().size(), CODEC.encode(page)));
      next += page.rows().size();
    }
  }

  static void load(AdminCalls admin, Repository repository, KeySource.Found found) {
    found.backups().stream()
        .flatMap(backup -> backup.manifest().schemaChunks().stream().takeWhile(found::isSound))
        .distinct()
        .forEach(chunk -> admin.call(SchemaRoutes.RESTORE, CODEC.decode(repository.read(chunk))));
  }
}
