package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.StreamRecord;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The due times and enum collections of engine version 2. */
class SecondEngineVersionTest {
  record Delay(long nanos) {}

  @Workflow(type = "quote", version = 1, startsOn = Delay.class)
  static final class QuoteLogic implements Logic<Delay, Delay> {
    @Override
    public Delay applyEvent(Delay state, Delay delay, Context context) {
      context.startTimer("expiry", Duration.ofNanos(delay.nanos()), delay);
      return delay;
    }
  }

  enum Document {
    PHOTO,
    INVOICE
  }

  record Toggled(Document document) {}

  record Documents(Set<Document> names, Map<Document, List<String>> notes) {}

  @Workflow(type = "documents", version = 1, startsOn = Toggled.class)
  static final class DocumentsLogic implements Logic<Documents, Toggled> {
    @Override
    public Documents createInitialState() {
      return new Documents(EnumSet.noneOf(Document.class), new EnumMap<>(Document.class));
    }

    @Override
    public Documents applyEvent(Documents state, Toggled event, Context context) {
      Set<Document> names = EnumSet.copyOf(state.names());
      Map<Document, List<String>> notes = new EnumMap<>(state.notes());
      if (names.add(event.document())) {
        notes.put(event.document(), new ArrayList<>());
      } else {
        names.remove(event.document());
        notes.remove(event.document());
      }
      notes.values().forEach(list -> list.add(names.toString()));
      return new Documents(names, notes);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 1000000, 1", "2, 1000001, 2", "2, 1999999, 2", "1, 1999999, 1"})
  void timerIsRoundedUpExceptInVersionOne(int engineVersion, long delayNanos, long expectedMs) {
    try (WorkflowTester tester = WorkflowTester.fromClasses(QuoteLogic.class)) {
      tester.setEngineVersion(engineVersion);
      StreamRecord record = tester.sendSignal("quote/1", new Delay(delayNanos));
      assertThat(record.getDecisions(0).getDueTimeMs()).isEqualTo(record.getTimeMs() + expectedMs);
    }
  }

  @Test
  void emptyEnumCollectionsCanBeCopied() {
    try (WorkflowTester tester = WorkflowTester.fromClasses(DocumentsLogic.class)) {
      for (Document document :
          List.of(Document.PHOTO, Document.PHOTO, Document.INVOICE, Document.PHOTO)) {
        tester.sendSignal("documents/1", new Toggled(document));
      }
      Documents state = tester.getState("documents/1", Documents.class);
      assertThat(state.notes())
          .containsEntry(Document.PHOTO, List.of("[PHOTO, INVOICE]"))
          .containsEntry(Document.INVOICE, List.of("[INVOICE]", "[PHOTO, INVOICE]"));
    }
  }
}
