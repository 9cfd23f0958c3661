package io.shredlog.backup.objectstore;

import io.shredlog.env.Refusal;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.BinaryUtils;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects in an S3 bucket. Credentials, region and endpoint come from the usual environment
 * variables and from nowhere else, so it never asks a machine's metadata service.
 */
final class S3Store implements ObjectStore {
  static final String SCHEME = "s3://";

  /** Metadata with the name and MD5 that an object was put with. */
  private static final String PUT_AS = "put-as";

  /** As many as the SDK makes. */
  private static final int TRIES = 4;

  private final String bucket;
  private final String prefix;
  private final S3Client client;

  S3Store(String location, Map<String, String> environment) {
    String[] parts = location.substring(SCHEME.length()).replaceAll("/+$", "").split("/", 2);
    if (parts[0].isEmpty()) {
      throw Refusal.invalid(location + " names no bucket. Write s3://BUCKET/PREFIX.");
    }
    bucket = parts[0];
    prefix = parts.length == 1 ? "" : parts[1] + "/";
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .credentialsProvider(StaticCredentialsProvider.create(credentials(environment)))
            .region(Region.of(environment.getOrDefault("AWS_REGION", "us-east-1")))
            // Many compatible servers reject trailing checksums.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED);
    String endpoint = environment.get("AWS_ENDPOINT_URL");
    if (endpoint != null) {
      if (!endpoint.matches("https?://[\\w.:\\[\\]/-]+")) {
        throw Refusal.invalid("AWS_ENDPOINT_URL is not a URL. Write it as https://HOST:PORT.");
      }
      builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
    }
    client = builder.build();
  }

  @Override
  public String location() {
    return SCHEME + bucket + "/" + prefix;
  }

  @Override
  public void put(String name, byte[] content) {
    // A bucket with Object Lock refuses an upload that has no digest.
    byte[] md5 = Md5Utils.computeMD5Hash(content);
    call(
        () ->
            client.putObject(
                put ->
                    put.bucket(bucket)
                        .key(prefix + name)
                        .contentMD5(BinaryUtils.toBase64(md5))
                        .metadata(Map.of(PUT_AS, putAs(name, BinaryUtils.toHex(md5)))),
                RequestBody.fromBytes(content)));
  }

  @Override
  public Optional<byte[]> get(String name) {
    return call(
        () -> {
          try {
            var object = client.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name));
            return Optional.of(object.asByteArrayUnsafe());
          } catch (NoSuchKeyException _) {
            return Optional.empty();
          }
        });
  }

  /** The ETag is the content's MD5, unless the bucket encrypts with KMS or the customer's keys. */
  @Override
  public boolean vouchesFor(String name) {
    return call(
        () -> {
          try {
            var head = client.headObject(get -> get.bucket(bucket).key(prefix + name));
            String md5 = String.valueOf(head.eTag()).replace("\"", "");
            return putAs(name, md5)
                .equals(
                    head.sdkHttpResponse().firstMatchingHeader("x-amz-meta-" + PUT_AS).orElse(""));
          } catch (NoSuchKeyException _) {
            return false;
          }
        });
  }

  private static String putAs(String name, String md5) {
    return name + ":" + md5;
  }

  @Override
  public List<String> list(String folder) {
    String start = prefix + folder + "/";
    return call(
        () ->
            client.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(start)).stream()
                .flatMap(S3Store::objectsIn)
                .map(object -> object.key().substring(start.length()))
                .sorted()
                .toList());
  }

  @Override
  public void close() {
    client.close();
  }

  /** The SDK takes an empty reply for a last page with nothing on it. */
  private static Stream<S3Object> objectsIn(ListObjectsV2Response page) {
    if (page.isTruncated() == null && page.name() == null && page.contents().isEmpty()) {
      throw SdkClientException.create("A listing came with no body");
    }
    return page.contents().stream();
  }

  /** Every request is safe to repeat. */
  private <T> T call(Supplier<T> request) {
    for (int tries = 1; ; tries++) {
      try {
        return request.get();
      } catch (SdkException | UncheckedIOException e) {
        if (tries == TRIES || !mayBeCutShort(e)) {
          throw Refusal.invalid(
              "%s refused or did not answer (%s). Check the bucket, AWS_ENDPOINT_URL and the credentials."
                  .formatted(location(), e.getMessage()));
        }
      }
    }
  }

  /** The SDK retries other failures itself, but gives up at once on XML that it can't read. */
  private static boolean mayBeCutShort(RuntimeException failure) {
    return switch (failure) {
      case S3Exception refusal -> refusal.awsErrorDetails().errorCode() == null;
      case SdkException other -> other.numAttempts() == null || other.numAttempts() < TRIES;
      default -> true;
    };
  }

  private static AwsCredentials credentials(Map<String, String> environment) {
    String id = environment.get("AWS_ACCESS_KEY_ID");
    String secret = environment.get("AWS_SECRET_ACCESS_KEY");
    String token = environment.get("AWS_SESSION_TOKEN");
    if (id == null || secret == null || id.isBlank() || secret.isBlank()) {
      throw Refusal.invalid(
          "S3 needs credentials. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.");
    }
    return token == null
        ? AwsBasicCredentials.create(id, secret)
        : AwsSessionCredentials.create(id, secret, token);
  }
}
