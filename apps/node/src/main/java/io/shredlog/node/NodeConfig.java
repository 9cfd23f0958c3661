package io.shredlog.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.access.Secrets;
import io.shredlog.env.Refusal;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's file of settings. Its paths are relative to the file.
 *
 * @param format the version of this file's format
 * @param memoryMb the memory that the process aims to stay within; the launcher reads it too
 * @param cores how many cores it sizes its threads for; 0 means all that it has
 * @param readyPort where it answers {@code /health} and {@code /ready} in plain HTTP, if anywhere
 * @param shareWrap on a keeper, the wrappers of which any one opens its shares
 * @param peerSecret what the nodes of one cluster know each other by
 * @param peers for a node that was added later, some members of that time
 * @param administrator what the first user's password and token are checked against
 */
public record NodeConfig(
    int format,
    NodeInfo node,
    String data,
    int memoryMb,
    int cores,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer readyPort,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ShareWrap> shareWrap,
    String peerSecret,
    Secrets.Verifiers administrator,
    @Nullable Tls tls,
    @Nullable ClientTls clientTls,
    ClusterSettings cluster,
    List<NodeInfo> peers) {

  public static final int FORMAT = 1;

  /** The authority's certificate, and the node's certificate with its key. */
  public record Tls(String authority, String identity) {}

  /** The certificate that a log node shows to clients in place of its own, and its key. */
  public record ClientTls(String cert, String key) {}

  /** A program that wraps and unwraps a key, with its arguments. */
  public record ShareWrap(
      String name,
      List<String> command,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unwrapOnly) {}

  public NodeConfig {
    shareWrap = Objects.requireNonNullElse(shareWrap, List.of());
    peers = Objects.requireNonNullElse(peers, List.of());
  }

  /** Every node whose address the file gives. */
  Stream<NodeInfo> knownNodes() {
    return Stream.of(peers, cluster.founders(), cluster.borrowedKeepers()).flatMap(List::stream);
  }

  /** Refuses a file of settings that another release wrote. */
  public static void requireFormat(Path file, int format) {
    if (format != FORMAT) {
      throw Refusal.invalid(
          "%s has format %d, and this release reads %d. Run the release that wrote it."
              .formatted(file, format, FORMAT));
    }
  }

  /** Reads a file, and refuses settings that would break a promise. */
  public static NodeConfig read(Path file) {
    NodeConfig config = Documents.fromYaml(file, NodeConfig.class);
    requireFormat(file, config.format());
    if (config.cluster().secure() != (config.tls() != null)) {
      throw Refusal.invalid(file + ": a secure cluster needs `tls`, and no other takes it.");
    }
    if (config.clientTls() != null && (config.tls() == null || !config.node().has(Role.LOG))) {
      throw Refusal.invalid(file + ": only a log node of a secure cluster takes `client_tls`.");
    }
    LayoutRules.check(config.cluster());
    LayoutRules.checkNode(config.cluster(), config.node());
    LayoutRules.checkReadyPort(config.node(), Objects.requireNonNullElse(config.readyPort(), 0));
    LayoutRules.checkShareWrap(config.node(), config.shareWrap());
    return config;
  }
}
