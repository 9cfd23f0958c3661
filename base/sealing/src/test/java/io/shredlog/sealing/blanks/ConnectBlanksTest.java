package io.shredlog.sealing.blanks;

import static io.shredlog.sealing.IdsAndOwnersTest.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.Workbench;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An erased value in Kafka Connect's JSON is still one that its own schema allows. */
class ConnectBlanksTest {
  private static String policy(String owned) {
    return """
      version: 2
      entities:
        row:
          clear: [key:$.schema.**, $.schema.**, $.payload.id]
          people: [{id: $.payload.id, owns: [key:$.payload, %s]}]
      """
        .formatted(owned);
  }

  private static String row(String field, String value) {
    return json(
        "{'schema':{'type':'struct','fields':[{'field':'id','type':'int32'},{'field':'x',%s}]},'payload':{'id':7,%s}}"
            .formatted(field, value));
  }

  private static Event served(String owned, Event event) {
    Event left = new Workbench(policy(owned)).erase("7").mask(event, Form.PRODUCED);
    var out = new EventBatch();
    return DecodableBlanks.mend(EventBatch.of(List.of(left)), () -> null, out)
        ? out.event(0)
        : left;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          $.payload.x       | 'type':'string','optional':false                | 'a'       | ''
          $.payload.x       | 'type':'string','optional':true                 | 'a'       | null
          $.payload.x       | 'type':'string','default':'n/a'                 | 'a'       | 'n/a'
          $.payload.x       | 'type':'string','name':'io.debezium.data.Json'  | '{}'      | 'null'
          $.payload.x       | 'type':'bytes'                                  | 'EmM='    | 'AA=='
          $.payload.x       | 'type':'double'                                 | 1.5       | 0
          $.payload.x       | 'type':'boolean'                                | true      | false
          $.payload.x       | 'type':'array','items':{'type':'int8'}          | [1]       | []
          '$.payload.x[*]'  | 'type':'array','items':{'type':'int8'}          | [1,2]     | [0,0]
          $.payload.x       | 'type':'map','keys':{'type':'string'}           | {'a':1}   | {}
          $.payload.x       | 'type':'map','keys':{'type':'int8'}             | [[1,1]]   | []
          '$.payload.x.*'   | 'type':'map','values':{'type':'int8'}           | {'a':1}   | {'a':0}
          '$.payload.x.*.*' | 'type':'map','keys':{'type':'int8'},'values':{'type':'string'} | [[1,'a']] | [[0,'']]
          '$.payload.x[*]'  | 'type':'map','keys':{'type':'int8'},'values':{'type':'string'} | [[1,'a'],[2,'b']] | [[0,''],[0,'']]
          '$.payload.x[*]'  | 'type':'map','keys':{'type':'int8'},'values':{'type':'string','optional':true} | [[1,'a']] | [[0,null]]
          $.payload.x       | 'type':'struct','fields':[{'field':'a','type':'int8'},{'field':'b','type':'int8','optional':true},{'field':'c','type':'string'}] | {'a':1,'b':2,'c':'d'} | {'a':0,'c':''}
          """)
  void aRequiredFieldGetsItsTypesEmptyValue(String owned, String field, String sent, String read) {
    Event event = served(owned, Event.of(0, null, row(field, "'x':" + sent)));

    assertThat(event.valueText()).isEqualTo(row(field, "'x':" + read));
    assertThat(event.headerText("shredlog-erased")).contains("$.payload.x");
  }

  @Test
  void soDoesOneThatWasUndeclaredAndOneInTheKey() {
    String key = json("{'schema':{'type':'string'},'payload':'%s'}");
    String field = "'type':'string'";

    Event event = served("$.payload.y", Event.of(0, key.formatted("ada"), row(field, "'x':'a'")));

    assertThat(event.key()).asString().isEqualTo(key.formatted(""));
    assertThat(event.valueText()).isEqualTo(row(field, "'shredlog_1':null,'x':''"));
  }

  @Test
  void aSchemaThatWouldMultiplyItsEventIsNotFollowed() {
    String field = "'type':'array','items':{'type':'string','default':'" + "d".repeat(9000) + "'}";

    Event event =
        served(
            "'$.payload.x[*]'", Event.of(0, null, row(field, "'x':[" + "1,".repeat(9000) + "1]")));

    assertThat(event.valueText()).endsWith("null,null]}}");
  }
}
