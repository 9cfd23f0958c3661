package io.shredlog.scenarios;

import io.shredlog.envsim.SimWorld;
import io.shredlog.scenarios.raft.RaftScenario;
import io.shredlog.scenarios.system.KafkaScenario;
import io.shredlog.scenarios.system.LivesScenario;
import io.shredlog.scenarios.system.PeopleScenario;
import io.shredlog.scenarios.system.PurposeScenario;
import io.shredlog.scenarios.system.RecoveryScenario;
import io.shredlog.scenarios.system.SystemScenario;
import io.shredlog.scenarios.system.TableScenario;
import io.shredlog.scenarios.system.TransferScenario;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** A kind of seeded run, which throws an {@link AssertionError} if a promise is broken. */
enum Scenario {
  RAFT,
  SYSTEM,
  KAFKA,
  TABLE,
  TRANSFER,
  PAUSES,
  PURPOSE,
  LIVES,
  PEOPLE,
  RECOVERY;

  static Optional<Scenario> named(String word) {
    return Arrays.stream(values()).filter(scenario -> scenario.word().equals(word)).findAny();
  }

  String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  void run(SimWorld world, Coverage coverage) {
    switch (this) {
      case RAFT -> RaftScenario.run(world, coverage);
      case SYSTEM -> SystemScenario.run(world, coverage);
      case KAFKA -> KafkaScenario.run(world, coverage);
      case TABLE -> TableScenario.run(world, coverage);
      case TRANSFER, PAUSES -> TransferScenario.run(world, coverage, this == PAUSES);
      case PURPOSE -> PurposeScenario.run(world, coverage);
      case LIVES -> LivesScenario.run(world, coverage);
      case PEOPLE -> PeopleScenario.run(world, coverage);
      case RECOVERY -> RecoveryScenario.run(world, coverage);
    }
  }

  /** What a long run must have reached. */
  List<String> required() {
    Stream<String> faults = Arrays.stream(Fault.values()).map(Fault::label);
    return switch (this) {
      case RAFT -> faults.toList();
      case SYSTEM -> Stream.concat(faults, SystemScenario.required()).toList();
      case KAFKA -> Stream.concat(faults, KafkaScenario.required()).toList();
      case TABLE -> TableScenario.required().toList();
      case TRANSFER, PAUSES -> TransferScenario.required().toList();
      case PURPOSE -> PurposeScenario.required().toList();
      case LIVES -> LivesScenario.required().toList();
      case PEOPLE -> PeopleScenario.required().toList();
      case RECOVERY -> RecoveryScenario.required().toList();
    };
  }
}
