package io.pinlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DowncastTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {a:[{x:1},{x:2}]}         | {}           | [{x:2},{x:2}] | true
          {a:[{x:1},{x:1}],b:{x:1}} | {b:{x:1}}    | [{x:2},{x:2}] | true
          {x:1,a:2}                 | {a:2}        | {a:2,x:2}     | true
          {x:1,a:2}                 | {a:2}        | {b:2,x:2}     | true
          {x:1,a:[2,3]}             | {a:[2,3]}    | [{x:2},{x:3}] | false
          {x:1}                     | {}           | [{x:1},{x:1}] | false
          {x:1,a:{x:2}}             | {x:1}        | {x:1}         | false
          {x:1}                     | {x:10}       | {x:100}       | false
          {a:[{x:1},{x:2}]}         | {a:[{x:2}]}  | {x:2}         | false
          {a:[{x:1},{x:null}],x:1}  | {x:1}        | [{x:2},{x:2}] | true
          {a:[{x:1},{x:null}],x:3}  | {x:3}        | [{x:1},{x:2}] | false
          {a:[{x:1},{x:null}],x:3}  | {x:3}        | [{x:3},{x:3}] | false
          {x:null}                  | {}           | {x:2}         | false
          {x:7,a:{x:9}}             | {x:7}        | {x:"7"}       | false
          {x:7,a:{x:9}}             | {x:7}        | {x:700}       | false
          {x:7,a:{x:[8,9]}}         | {x:7}        | {x:["7","#7"]} | false
          """)
  void findsOnlyFieldsWhoseValueWasReplaced(
      String original, String result, String events, boolean isReplaced) {
    Downcast downcast = new Downcast(createPayload(original), List.of(createPayload(result)));
    assertThat(downcast.findReplacedField(List.of(createPayload(events))).isPresent())
        .isEqualTo(isReplaced);
  }

  private static Payload createPayload(String json) {
    return Payload.newBuilder()
        .setData(ByteString.copyFromUtf8(json.replaceAll("\\b[a-z]\\b", "\"$0\"")))
        .build();
  }
}
