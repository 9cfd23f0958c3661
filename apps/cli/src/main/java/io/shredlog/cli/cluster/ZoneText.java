package io.shredlog.cli.cluster;

import io.shredlog.cluster.Objections;
import io.shredlog.cluster.topology.ZoneLoss;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says where leaders prefer to be, and what each zone's loss would stop. */
final class ZoneText {
  private ZoneText() {}

  static String ofHome(@Nullable String zone) {
    return zone == null ? "Leaders prefer no zone." : "Leaders prefer zone " + zone + ".";
  }

  /** Zones whose loss would stop the same things share a line. */
  static String ofLosses(List<ZoneLoss> losses) {
    var alike = new LinkedHashMap<List<String>, List<String>>();
    losses.forEach(
        loss -> alike.computeIfAbsent(loss.stops(), _ -> new ArrayList<>()).add(loss.zone()));
    var lines = new ArrayList<String>();
    alike.forEach(
        (stops, zones) ->
            lines.add(
                "Losing %s would stop %s."
                    .formatted(
                        zones.size() == 1
                            ? "zone " + zones.getFirst()
                            : alike.size() == 1
                                ? "any one zone"
                                : "one of the zones " + Objections.some(zones),
                        stops.isEmpty() ? "nothing" : String.join("; ", stops))));
    return String.join("\n", lines);
  }
}
