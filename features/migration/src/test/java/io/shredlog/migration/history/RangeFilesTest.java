package io.shredlog.migration.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.shredlog.env.Disk;
import io.shredlog.env.Env;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimWorld;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RangeFilesTest {
  private final List<String> lost = new ArrayList<>();
  private Runnable onFolderSync = () -> {};

  private Env watched(Env env) {
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(env.disk(), arguments);
                  if (method.getName().equals("syncFolder")) {
                    onFolderSync.run();
                  }
                  return result;
                });
    return new Env(
        env.self(), env.clock(), env.entropy(), env.threads(), disk, env.rpc(), env.halt());
  }

  @Test
  void aFileThatARollbackSweepsAwayAsItArrivesIsNotReportedLost() throws InterruptedException {
    var rangeFiles =
        new RangeFiles(watched(new SimWorld(1).machine(1).boot()), "ranges", lost::add);
    TemporaryFile draft = rangeFiles.draft(0);
    RangeRef file =
        new RangeWriter(draft, RangeFile.TEMPLATED)
            .finish(BackfillState.of(new MigrationRecord.Planned(1, 0, List.of(0L, 5L))), 0, 1);
    var sweeper = new Thread(() -> rangeFiles.sweep(_ -> true));
    onFolderSync =
        () -> {
          onFolderSync = () -> {};
          sweeper.start();
          while (sweeper.isAlive() && sweeper.getState() != Thread.State.BLOCKED) {
            Thread.onSpinWait();
          }
        };

    rangeFiles.install(draft, file);
    sweeper.join();
    rangeFiles.sweep(_ -> true);

    assertEquals(List.of(), lost);
  }

  @Test
  void nothingIsNamedOrMadeOnceTheReplicaIsToBeDeleted() {
    Env env = new SimWorld(1).machine(1).boot();
    var rangeFiles = new RangeFiles(env, "replica/ranges", lost::add);
    TemporaryFile draft = rangeFiles.draft(0);
    RangeRef file =
        new RangeWriter(draft, RangeFile.TEMPLATED)
            .finish(BackfillState.of(new MigrationRecord.Planned(1, 0, List.of(0L, 5L))), 0, 1);
    List<String> listed = env.disk().list("replica/ranges");

    rangeFiles.close();

    assertThrows(Refusal.class, () -> rangeFiles.install(draft, file));
    draft.close();
    assertEquals(listed, env.disk().list("replica/ranges"));
  }
}
