package io.shredlog.cluster.time;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Chooses the nodes whose clocks one node goes by: all of them, as far as the zones stay balanced.
 *
 * <p>Invariant: with three zones or more, each has under half of the seats. So no one zone makes a
 * majority, and the others make one without it.
 */
final class ClockPanel {
  private record Seat(NodeInfo node, int nthOfZone) {}

  private ClockPanel() {}

  /** Where not all have a seat, each node draws other members, so that none is asked by all. */
  static List<NodeId> of(NodeId self, Collection<NodeInfo> nodes, int mostSeats) {
    List<NodeInfo> drawn = drawnBy(self, nodes);
    Map<String, Integer> zones = new HashMap<>();
    var seats = new ArrayList<Seat>();
    drawn.forEach(node -> seats.add(new Seat(node, zones.merge(node.zone(), 1, Integer::sum))));
    seats.sort(Comparator.comparingInt(Seat::nthOfZone));
    // The last seat is always one of the zone that has the most.
    while (seats.size() > mostSeats
        || isTooMany(seats.getLast().nthOfZone, seats.size(), zones.size())) {
      seats.removeLast();
    }
    return seats.stream().map(seat -> seat.node.id()).toList();
  }

  /** In an order of that node's own, which begins with it and takes no account of zones. */
  static List<NodeInfo> drawnBy(NodeId self, Collection<NodeInfo> nodes) {
    return nodes.stream().sorted(Comparator.comparingLong(node -> lot(self, node.id()))).toList();
  }

  private static boolean isTooMany(int ofOneZone, int seats, int zones) {
    return zones > 2 ? 2 * ofOneZone >= seats : zones == 2 && 2 * ofOneZone > seats;
  }

  private static long lot(NodeId self, NodeId other) {
    return other.equals(self)
        ? Long.MIN_VALUE
        : new SplittableRandom(((long) self.value() << Integer.SIZE) + other.value()).nextLong();
  }
}
