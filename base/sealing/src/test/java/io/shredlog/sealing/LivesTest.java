package io.shredlog.sealing;

import static io.shredlog.sealing.SealingPropertiesTest.PEOPLE;
import static io.shredlog.sealing.SealingPropertiesTest.show;
import static io.shredlog.sealing.Workbench.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.PersonId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class LivesTest {
  private static final String POLICY =
      "entities: {sale: {clear: [$.id], people: [{id: $.id, owns: [$.name]}]}}";
  private static final String SALE = "{\"id\":\"ada\",\"name\":\"Ada\"}";
  private static final long ENDED = 1000;

  /** A ledger, and appends that go by it. */
  private static final class Shop implements StreamRules.ErasureEntries {
    final List<KeyId> entries = new ArrayList<>();
    final Workbench bench;
    final SealPlan plan = new SealPlan();

    Shop(String policy) {
      bench = new Workbench(policy);
    }

    @Override
    public long erasedAt(long hi, long lo) {
      return entries.indexOf(new KeyId(hi, lo)) + 1L;
    }

    @Override
    public KeyId entryAt(long position) {
      return position <= entries.size() ? entries.get((int) position - 1) : null;
    }

    void erase(KeyId life) {
      entries.add(life);
      bench.erased.add(life);
    }

    Shop readmit(KeyId life, long endedAt) {
      erase(life);
      entries.addAll(List.of(Life.ANY, Life.marker(life), Life.ending(life, endedAt)));
      return this;
    }

    /** Gives null if it is refused. */
    Event append(Event event, long timestamp) {
      var dated = new Event(0, timestamp, event.key(), event.value(), event.headers());
      var keys = new KeyBatch();
      var rules =
          new StreamRules(bench.rules.policy(), Workbench.HASHER, Workbench.QUARANTINE, this);
      plan.scanLive(rules, EventBatch.of(List.of(dated)), keys);
      if (!plan.sealable()) {
        return null;
      }
      bench.resolve(keys);
      var sealed = new EventBatch();
      plan.seal(new Random(1), sealed);
      return sealed.event(0);
    }

    Event served(Event sealed) {
      return LifeStamp.dropFrom(bench.open(sealed));
    }
  }

  /** The bench that seals it again knows nothing of markers, as a node that lags would not. */
  @Property(tries = 2500, seed = "64", shrinking = ShrinkingMode.OFF)
  void aLaterLifeIsSealedAndSealedAgainJustAsAFirstOne(@ForAll long seed) {
    var random = new Random(seed);
    boolean wide = random.nextBoolean();
    String policy =
        wide ? SealingPropertiesTest.widePolicy(random) : SealingPropertiesTest.policy(random);
    for (int i = 0; i < 6; i++) {
      Event event =
          wide ? SealingPropertiesTest.wideEvent(random) : SealingPropertiesTest.event(random);
      KeyId back = id(PEOPLE[random.nextInt(PEOPLE.length)]);
      var fresh = new Shop(policy);
      var shop = new Shop(policy).readmit(back, ENDED);
      Event expected = fresh.append(event, ENDED + 1);
      Event sealed = shop.append(event, ENDED + 1);
      String context = policy + show(event);
      assertThat(sealed == null).as(context).isEqualTo(expected == null);
      if (sealed != null) {
        Event again = shop.bench.seal(shop.bench.open(sealed), Form.MASKED);
        assertThat(shop.served(again)).as(context).isEqualTo(fresh.served(expected));

        fresh.erase(back);
        shop.erase(Life.next(back));
        assertThat(shop.served(sealed)).as(context).isEqualTo(fresh.served(expected));
        assertThat(shop.served(again)).as(context).isEqualTo(fresh.served(expected));
      }
    }
  }

  @Test
  void anEventGoesToTheLifeThatItsTimeFallsIn() {
    var shop = new Shop(POLICY).readmit(id("ada"), ENDED).readmit(Life.next(id("ada")), 2 * ENDED);
    Event sale = Event.of(0, null, SALE);

    // Often enough for a program to be recorded and followed.
    for (int n = 0; n < 200; n++) {
      assertThat(shop.served(shop.append(sale, ENDED)).valueText()).contains("null");
      assertThat(shop.served(shop.append(sale, 2 * ENDED)).valueText()).contains("null");
      assertThat(shop.served(shop.append(sale, 2 * ENDED + 1)).valueText()).isEqualTo(SALE);
      assertThat(shop.plan.named(0)).isEqualTo(Life.after(id("ada"), shop).subList(1, 2));
    }
  }

  @Test
  void historyIsOfFirstLivesWhateverItsTimeAndHeaders() {
    var shop = new Shop(POLICY).readmit(id("ada"), ENDED);
    Event stamped = shop.bench.open(shop.append(Event.of(0, null, SALE), ENDED + 1));
    assertThat(stamped.headerText(LifeStamp.HEADER)).isEqualTo(id("ada").hex() + ":1");

    Event copied = shop.bench.open(shop.bench.seal(stamped, Form.PRODUCED));

    assertThat(copied.valueText()).contains("null");
    assertThat(copied.headerText(LifeStamp.HEADER)).isNull();
  }

  @Test
  void everySpellingOfACaseBlindIdHasTheOneLaterKey() {
    KeyId blind = Workbench.HASHER.hashIgnoringCase(new PersonId("strasse"));
    var shop = new Shop(POLICY + "\nids: ignore-case").readmit(blind, ENDED);
    shop.erase(Workbench.HASHER.hashInLowerCase(new PersonId("straße")));

    for (String spelling : List.of("Strasse", "straße", "STRASSE")) {
      shop.append(Event.of(0, null, SALE.replace("ada", spelling)), ENDED + 1);
      assertThat(shop.plan.named(0)).containsExactly(Life.next(blind));
    }
  }
}
