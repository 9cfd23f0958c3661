package org.apache.kafka.streams.state;

import java.io.File;
import java.nio.file.Path;

/** Knows a job's folder as Kafka Streams' threads do. */
public final class StandInThread extends Thread {
  record StateDirectory(File stateDir) {}

  record TaskManager(StateDirectory stateDirectory) {}

  final TaskManager taskManager;

  public StandInThread(Path stateFolder, String job, Runnable work) {
    super(work);
    taskManager = new TaskManager(new StateDirectory(stateFolder.resolve(job).toFile()));
  }
}
