package io.shredlog.cluster;

import java.util.function.BiFunction;

/** A node as its services would see it with one thing changed. */
public final class AlteredNodes {
  private AlteredNodes() {}

  /** The same node, whose consumers are routed by the function. */
  public static NodeContext misrouted(
      NodeContext node, BiFunction<String, StreamInfo, Consumers.Route> routes) {
    var router =
        new Consumers() {
          @Override
          public Route route(String consumer, StreamInfo stream) {
            return routes.apply(consumer, stream);
          }

          @Override
          public void seen(String consumer, StreamInfo stream) {
            node.consumers().seen(consumer, stream);
          }

          @Override
          public String recordedName(String consumer) {
            return node.consumers().recordedName(consumer);
          }

          @Override
          public ConsumerNotes notes() {
            return node.consumers().notes();
          }
        };
    return with(node, node.memoryBytes(), node.access(), router);
  }

  public static NodeContext withMemory(NodeContext node, long bytes) {
    return with(node, bytes, node.access(), node.consumers());
  }

  /** The same node, whose services find other grants. Its router is not changed. */
  public static NodeContext withAccess(NodeContext node, Access access) {
    return with(node, node.memoryBytes(), access, node.consumers());
  }

  private static NodeContext with(
      NodeContext node, long memoryBytes, Access access, Consumers router) {
    return new NodeContext(
        node.env(),
        node.self(),
        node.settings(),
        memoryBytes,
        node.groups(),
        node.metadata(),
        node.hosting(),
        node.leaders(),
        node.alarms(),
        node.fitness(),
        node.time(),
        access,
        node.streams(),
        router,
        node.admin());
  }
}
