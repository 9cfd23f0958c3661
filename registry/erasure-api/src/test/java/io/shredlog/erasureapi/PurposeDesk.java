package io.shredlog.erasureapi;

import io.shredlog.keeper.ErasureState;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** An officer's requests to a registry that keeps tax for ten years, and ads not at all. */
final class PurposeDesk {
  final SimRegistry registry;

  PurposeDesk(long seed) {
    registry = new SimRegistry(seed);
    set("tax", "10y");
    set("ads", "0");
  }

  void set(String purpose, String keepFor) {
    registry.call(PurposeHandler.SET, new PurposeHandler.Row(purpose, keepFor, null));
  }

  ErasureRoutes.Accepted erase(String ref, String... ids) {
    return ask(ref, null, false, null, ids);
  }

  ErasureRoutes.Accepted ask(
      String ref, String purpose, boolean override, String keepUntil, String... ids) {
    return registry.call(
        ErasureRoutes.ERASE,
        new ErasureRoutes.Erase(
            List.of(ids), ref, ErasureState.ERASED, true, null, purpose, override, keepUntil));
  }

  ErasureRoutes.HoldsChanged hold(String... ids) {
    return registry.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of(ids), "case"));
  }

  void release(String... ids) {
    registry.call(ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of(ids), null));
    registry.world.runFor(Duration.ofSeconds(3));
  }

  void readmit(String... ids) {
    registry.call(ReadmitHandler.READMIT, new ReadmitHandler.Readmit(List.of(ids), "back"));
  }

  ErasureRoutes.Person show(String id) {
    return registry.show(id).people().getFirst();
  }

  void pass(int days) {
    registry
        .cluster
        .ids()
        .forEach(id -> registry.cluster.machine(id).jumpWallClock(Duration.ofDays(days)));
    registry.world.runFor(Duration.ofSeconds(15));
  }

  ErasureState stateAt(long position) {
    return registry
        .call(ErasureRoutes.WAIT, new ErasureRoutes.Wait(position, ErasureState.ERASED, 0L))
        .state();
  }

  List<Receipt.Statement> receipts(String ref) {
    return registry
        .call(ReceiptHandler.RECEIPTS, new ReceiptHandler.Wanted(null, null, ref))
        .receipts()
        .stream()
        .map(Receipt::statement)
        .toList();
  }

  List<String> keptOf(String id) {
    return days(registry.show(id).people().getFirst().kept());
  }

  /** Such as "tax 2037-01-15". */
  static List<String> days(List<Kept> kept) {
    return Stream.ofNullable(kept)
        .flatMap(List::stream)
        .map(one -> one.purpose() + " " + one.until().substring(0, 10))
        .toList();
  }
}
