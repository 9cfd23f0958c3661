package io.shredlog.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.env.Codec;
import io.shredlog.env.Futures;
import io.shredlog.imports.source.Source;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.keyring.Crypto;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the Java client's settings for a source, which hold passwords, under a secret of the
 * keepers. Destroying it ends every copy of them, in whatever old log or image of the metadata.
 */
public final class Credentials {
  record Settings(Map<String, String> byName) {}

  private static final Codec<Settings> CODEC = Codec.cbor(Settings.class);

  private final NodeContext node;
  private final Ledger ledger;

  public Credentials(NodeContext node) {
    this.node = node;
    this.ledger = Ledger.connect(node);
  }

  /**
   * The address to store. Blocks on the keepers, unless there is nothing to seal. An import has one
   * secret, so that replaced passwords are destroyed with the last.
   */
  public Import.Address seal(Import.Address address, Map<String, String> settings) {
    SealedSettings before = address.credentials();
    if (before == null && settings.isEmpty()) {
      return address;
    }
    String secret = before == null ? "import/" + node.env().entropy().hex(16) : before.secret();
    return new Import.Address(
        address.servers(), address.topic(), seal(secret, address.servers(), settings));
  }

  /** Settings that open only for these servers. Blocks on the keepers. */
  public SealedSettings seal(String secret, String servers, Map<String, String> settings) {
    byte[] nonce = node.env().entropy().bytes(Crypto.NONCE_BYTES);
    byte[] clear = CODEC.encode(new Settings(settings));
    byte[] sealed =
        withKey(secret, key -> Crypto.encrypt(key, nonce, servers.getBytes(UTF_8), clear));
    var base64 = Base64.getEncoder();
    return new SealedSettings(secret, base64.encodeToString(nonce), base64.encodeToString(sealed));
  }

  /** A client of a stored address. Blocks on the keepers. */
  public Source connect(Import.Link link) {
    return new Source(link.servers(), open(link.credentials(), link.servers()));
  }

  /** The settings that were sealed for these servers, if any were. Blocks on the keepers. */
  public Map<String, String> open(@Nullable SealedSettings sealed, String servers) {
    if (sealed == null) {
      return Map.of();
    }
    byte[] nonce = Base64.getDecoder().decode(sealed.nonce());
    byte[] ciphertext = Base64.getDecoder().decode(sealed.ciphertext());
    byte[] clear =
        withKey(
            sealed.secret(),
            key -> Crypto.decrypt(key, nonce, servers.getBytes(UTF_8), ciphertext));
    return CODEC.decode(clear).byName();
  }

  /** Destroys the settings of an import that is over, unless they are also another's or a job's. */
  public CompletableFuture<Void> destroy(@Nullable Import row) {
    return destroy(Stream.ofNullable(row).toList(), List.of());
  }

  /** The same for some imports and jobs that are over. */
  CompletableFuture<Void> destroy(List<Import> rows, List<ImportJob> jobs) {
    Set<String> secrets = secretsOf(rows.stream(), jobs.stream());
    if (secrets.isEmpty()) {
      return Futures.done();
    }
    return node.metadata()
        .latest()
        .thenCompose(
            image -> {
              secrets.removeAll(
                  secretsOf(
                      image.all(Import.TABLE).stream()
                          .filter(Predicate.not(Set.copyOf(rows)::contains)),
                      image.all(ImportJob.TABLE).stream()
                          .filter(job -> !jobs.contains(job) || !job.isOver(image))));
              return Futures.all(secrets.stream().map(ledger::destroySecret).toList())
                  .thenAccept(_ -> {});
            });
  }

  public static Set<String> secretsOf(Stream<Import> rows, Stream<ImportJob> jobs) {
    return Stream.concat(rows.map(Import::link), jobs.map(ImportJob::link))
        .flatMap(link -> Stream.ofNullable(link.credentials()))
        .map(SealedSettings::secret)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Completes once nothing can open the settings. */
  public CompletableFuture<Void> shred(@Nullable SealedSettings sealed) {
    return sealed == null ? Futures.done() : ledger.destroySecret(sealed.secret());
  }

  private byte[] withKey(String secret, UnaryOperator<byte[]> use) {
    byte[] key = ledger.secret(secret).join();
    try {
      return use.apply(key);
    } finally {
      Crypto.wipe(key);
    }
  }
}
