package io.shredlog.cli.policy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Refusal;
import io.shredlog.node.Documents;
import io.shredlog.policytools.survey.Survey;
import io.shredlog.policytools.survey.Surveyor;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.Schemas;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Surveys a file with one event a line. An event's offset is its line number. */
final class SampleFile {
  private static final int BATCH_BYTES = 256 << 10;

  private SampleFile() {}

  static Survey survey(Path file, long most, @Nullable Policy policy, List<FieldPath> type)
      throws IOException {
    if (!Files.isRegularFile(file)) {
      throw Refusal.notFound("There is no file " + file + ". Check the path.");
    }
    // The hashes never leave this process, so their key need not be secret.
    var surveyor = new Surveyor(new PersonHasher(new byte[16]), policy, type, Schemas.NONE);
    var batch = new EventBatch();
    boolean empty = true;
    // Latin-1 hands each byte over as it is, valid UTF-8 or not.
    try (BufferedReader lines = Files.newBufferedReader(file, ISO_8859_1)) {
      long number = 1;
      for (String line = lines.readLine();
          line != null && number <= most;
          line = lines.readLine(), number++) {
        if (!line.isBlank()) {
          empty = false;
          batch.add(event(number, line.getBytes(ISO_8859_1)));
        }
        if (batch.sizeBytes() >= BATCH_BYTES) {
          surveyor.read(batch, Form.PRODUCED, 0);
          batch.clear();
        }
      }
    }
    if (empty) {
      throw Refusal.invalid(file + " holds no events. Export the sample again.");
    }
    surveyor.read(batch, Form.PRODUCED, 0);
    return surveyor.survey();
  }

  private static Event event(long number, byte[] line) {
    JsonNode kcat = fromKcat(line);
    if (kcat == null) {
      return new Event(number, 0, null, line, List.of());
    }
    Event event = Event.of(number, text(kcat.path("key")), text(kcat.path("payload")));
    JsonNode headers = kcat.path("headers");
    for (int i = 0; i + 1 < headers.size(); i += 2) {
      event = event.withHeader(String.valueOf(text(headers.path(i))), text(headers.path(i + 1)));
    }
    return event;
  }

  private static @Nullable JsonNode fromKcat(byte[] line) {
    if (!new String(line, 0, Math.min(line.length, 9), UTF_8).equals("{\"topic\":")) {
      return null;
    }
    try {
      JsonNode json = Documents.JSON.readTree(line);
      return json.has("partition") && json.has("offset") && json.has("payload") ? json : null;
    } catch (JacksonException notJson) {
      return null;
    }
  }

  private static @Nullable String text(JsonNode node) {
    return node.isString() ? node.stringValue() : null;
  }
}
