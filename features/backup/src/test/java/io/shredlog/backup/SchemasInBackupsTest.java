package io.shredlog.backup;

import static io.shredlog.env.Nothing.NOTHING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.partitions.Outcome;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.sealing.schema.Schema;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SchemasInBackupsTest {
  private static final String POLICY = "version: 2\n" + Site.POLICY;

  /** Large, so that a few of them fill a chunk. */
  private static Definition schema(int id, String title) {
    byte[] noise = new byte[400_000];
    new Random(id).nextBytes(noise);
    String text =
        "{\"title\":\"%s\",\"description\":\"%s\"}"
            .formatted(title, Base64.getEncoder().encodeToString(noise));
    return new Definition(
        id, new UUID(0, id).toString(), Schema.Format.JSON, text, null, "visits", id);
  }

  private static List<String> visit(char schema) {
    return List.of("\0\0\0\0" + schema + "{\"type\":\"visit\",\"id\":\"ada\",\"name\":\"ADA\"}");
  }

  @Test
  void aDrillHasTheBackupsSchemasAndAnHeirTheNewestBackups() {
    Site owner = Site.owner(1, POLICY).visit("ada");
    List.of(4, 3, 2, 1).forEach(id -> owner.call(SchemaRoutes.ADD, schema(id, "visit")));
    var older = new MemoryStore();
    owner.backUp(older);
    owner.sleep(Duration.ofSeconds(1));
    assertThat(owner.backUp(older).newBytes()).isZero();

    Site heir = owner.attached().restore(older);
    assertThat(heir.call(SchemaRoutes.LIST, NOTHING))
        .isEqualTo(owner.call(SchemaRoutes.LIST, NOTHING));

    owner.call(SchemaRoutes.ADD, schema(5, "visit"));
    var newer = new MemoryStore();
    owner.backUp(newer);
    owner.loseLogNodes();
    heir.takeOver(newer, null);

    heir.eventually(
        "the heir seals by the newest schema", () -> heir.tryAppend(visit('\5')) == Outcome.OK);
    assertThat(heir.tryAppend(visit('\6'))).isEqualTo(Outcome.TRY_AGAIN);
    assertThatThrownBy(() -> heir.call(SchemaRoutes.ADD, schema(1, "other")))
        .hasMessageContaining("another schema");
  }

  @Test
  void aDrillTakesNoneOfItsOwnAndGetsTheOwnersLaterOnes() {
    Site owner = Site.owner(1, POLICY).visit("ada");
    var store = new MemoryStore();
    owner.backUp(store);
    owner.call(SchemaRoutes.ADD, schema(1, "visit"));
    Site heir = owner.attached().restore(store);

    assertThatThrownBy(() -> heir.call(SchemaRoutes.ADD, schema(2, "tried")))
        .hasMessageContaining("is a drill");
    assertThat(heir.call(SchemaRoutes.LIST, NOTHING).schemas()).hasSize(1);

    owner.call(SchemaRoutes.ADD, schema(2, "visit"));
    var real = owner.call(SchemaRoutes.LIST, NOTHING);
    owner.loseLogNodes();
    assertThat(heir.takeOver(store, null).call(SchemaRoutes.LIST, NOTHING)).isEqualTo(real);
    assertThat(heir.call(SchemaRoutes.ADD, schema(3, "visit")).added()).isOne();
  }

  @Test
  void aClusterThatHasAnotherUnderTheSameIdGivesWayToANewOne() {
    Site owner = Site.owner(1, POLICY).visit("ada");
    var store = new MemoryStore();
    owner.backUp(store);
    Site tried = owner.attached();
    tried.call(SchemaRoutes.ADD, schema(1, "tried"));
    tried.restore(store);
    owner.call(SchemaRoutes.ADD, schema(1, "visit"));

    assertThatThrownBy(() -> tried.takeOver(store, null))
        .hasMessageContaining("Restore into a new cluster");
    assertThat(owner.ownsKeepers()).isTrue();
    assertThat(owner.attached().restoreAndTakeOver(store).names()).containsExactly("ADA");
  }
}
