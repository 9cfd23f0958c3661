#!/usr/bin/python3
"""scribes-1: a Streams job whose store had no timestamps, and now keeps headers in the same folder, gets living people's values as unmarked nulls.
CONTROL=1 deletes the folder in between."""
import shutil

from rig import *

POLICY = "entities: {customer: {clear: [key, $.id], people: [{id: $.id, owns: [$.name]}]}}"
PROGRAM = """
import io.shredlog.reader.OpeningDeserializer;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.*;
import org.apache.kafka.streams.state.Stores;

public class Join {
  public static void main(String[] words) throws Exception {
    var settings = new Properties();
    settings.putAll(Map.of("bootstrap.servers", words[0], "application.id", "labels", "client.id", "labels", "state.dir", words[2],
        "main.consumer.session.timeout.ms", "6000"));
    var opening = new OpeningDeserializer<String>();
    opening.configure(Map.of("shredlog.profile", words[1], "shredlog.value.deserializer", StringDeserializer.class.getName()), false);
    var builder = new StreamsBuilder();
    var customers = builder.globalTable("customers", Consumed.with(Serdes.String(), Serdes.serdeFrom(new StringSerializer(), opening)),
        Materialized.<String, String>as(words[3].equals("HEADERS") ? Stores.persistentTimestampedKeyValueStoreWithHeaders("c") : Stores.persistentKeyValueStore("c")));
    var left = new CountDownLatch(2);
    builder.stream("parcels", Consumed.with(Serdes.String(), Serdes.String()))
        .leftJoin(customers, (key, value) -> value, (parcel, customer) -> parcel + " " + customer)
        .foreach((key, joined) -> { System.out.println("joined " + joined); left.countDown(); });
    var job = new KafkaStreams(builder.build(), settings);
    job.setUncaughtExceptionHandler(error -> {
      System.out.println("refused " + error.getCause()); left.countDown(); left.countDown();
      return StreamThreadExceptionResponse.SHUTDOWN_CLIENT; });
    job.start();
    var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", words[0]), new StringSerializer(), new StringSerializer());
    for (String id : List.of("1", "1")) producer.send(new ProducerRecord<>("parcels", "p", id)).get();
    boolean done = left.await(60, TimeUnit.SECONDS);
    job.close(java.time.Duration.ofSeconds(20));
    Runtime.getRuntime().halt(done ? 0 : 1);
  }
}
"""


def case(d):
    def job(store):
        java = f"{os.environ['JAVA_HOME']}/bin/java" if "JAVA_HOME" in os.environ else "java"
        done = subprocess.run([java, "--enable-native-access=ALL-UNNAMED", f"-Djava.io.tmpdir={d.work}", "-cp",
                               "testing/acceptance/clients/target/dependency/*:apps/distribution/target/shredlog/lib/*",
                               d.file("Join.java", PROGRAM), d.api.bootstrap, d.api.profile, f"{d.work}/state", store],
                              capture_output=True, text=True, timeout=150)
        lines = [line for line in done.stdout.splitlines() if line.startswith(("joined", "refused"))]
        print(store, lines)
        return need(done.returncode == 0 and lines, done.stdout[-1000:] + done.stderr[-1000:])

    d.sealed("customers", POLICY, "--compact")
    d.plain("parcels")
    d.run("consumer", "set", "labels-global-consumer", "--stream", "customers", "--reads", "sealed")
    d.append("customers", ("1", {"id": 1, "name": "Ada"}))
    job("PLAIN")
    if CONTROL:
        shutil.rmtree(f"{d.work}/state")
    return any("null" in line for line in job("HEADERS") if line.startswith("joined")) and "living Ada's name is an unmarked null"


main(27000, case)
