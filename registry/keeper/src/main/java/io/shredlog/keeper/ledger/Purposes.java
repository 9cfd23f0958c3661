package io.shredlog.keeper.ledger;

import io.shredlog.cluster.PurposeNames;
import io.shredlog.env.Refusal;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Lifetime;
import io.shredlog.sealing.ids.Purpose;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of the ledger that says which purposes there are. None is ever removed. */
public final class Purposes {
  /** Each one adds an erasure entry to every erasure. */
  public static final int MOST = 16;

  /** How long a purpose outlives its person's erasure, and why. */
  public record Setting(String name, Lifetime keepFor, @Nullable String basis) {
    public boolean isKept() {
      return !keepFor.equals(Lifetime.NOTHING);
    }
  }

  private final SortedMap<String, Setting> settings = new TreeMap<>();
  private List<Purpose> all = List.of();

  public List<Purpose> all() {
    return all;
  }

  public List<Setting> settings() {
    return List.copyOf(settings.values());
  }

  Purpose named(String name) {
    return all.stream().filter(purpose -> purpose.name().equals(name)).findAny().orElseThrow();
  }

  private boolean has(String name) {
    return settings.containsKey(name);
  }

  Setting settingOf(Purpose purpose) {
    return settings.getOrDefault(
        purpose.name(), new Setting(purpose.name(), Lifetime.NOTHING, null));
  }

  /**
   * With those that a held request was told would be kept. One that has become kept since stays
   * too, as a migration may have moved kept values to it.
   */
  Purposes asOf(Holds.Waiting request) {
    var then = new Purposes();
    then.settings.putAll(settings);
    Stream.ofNullable(request.settings())
        .flatMap(List::stream)
        .filter(Setting::isKept)
        .forEach(one -> then.settings.put(one.name, one));
    then.all = all;
    return then;
  }

  /** The names of those that outlive an erasure. */
  List<String> kept() {
    return settings.values().stream().filter(Setting::isKept).map(Setting::name).toList();
  }

  void put(Setting setting) {
    settings.put(setting.name, setting);
    all = settings.keySet().stream().map(Purpose::new).toList();
  }

  /** Refuses a request for a purpose that is not set, or for one too many. */
  public void validate(Command.Request request) {
    if (request instanceof Command.SetPurpose set && !has(set.name()) && all.size() >= MOST) {
      throw Refusal.conflict(
          "A cluster can have " + MOST + " purposes. See `shredlog purpose list`.");
    }
    if (request instanceof Command.ErasePeople erase) {
      String purpose = erase.asker().purpose();
      if (purpose != null && !has(purpose)) {
        throw PurposeNames.unset(purpose);
      }
      if (Terms.orUsual(erase.terms()).keepUntilMillis() != null && kept().isEmpty()) {
        throw Refusal.invalid(
            "No purpose is kept, so nothing would stay until that date, and nobody was erased. See `shredlog purpose set`.");
      }
    }
  }

  /** Someone's own id, and then theirs for each purpose. */
  public Stream<KeyId> idsOf(KeyId person) {
    return Stream.concat(Stream.of(person), all.stream().map(purpose -> purpose.idOf(person)));
  }
}
