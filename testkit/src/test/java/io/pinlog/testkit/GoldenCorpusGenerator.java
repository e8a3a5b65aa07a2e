package io.pinlog.testkit;

import io.pinlog.api.HistoryFile;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.engine.Release;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.RowChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Writes a corpus for {@link GoldenCorpusTest}. An existing corpus is never regenerated. */
public final class GoldenCorpusGenerator {
  private static final String BOOKED =
      "{'customer':'Acme','origin':'Rotterdam','destination':'Basel','valueCents':9000}";

  private GoldenCorpusGenerator() {}

  /** The arguments are the directory of the example releases, and a new output directory. */
  public static void main(String[] arguments) throws IOException {
    Path outputDirectory = Files.createDirectory(Path.of(arguments[1]));
    List<Release> freightReleases = new ArrayList<>();
    for (String name : List.of("freight-v1.jar", "freight-v3.jar")) {
      freightReleases.add(
          Release.load(Files.copy(Path.of(arguments[0], name), outputDirectory.resolve(name))));
    }
    Path ledgerJar =
        Files.write(
            outputDirectory.resolve("ledger.jar"),
            ReleaseCompiler.compileRelease(
                Ledgers.readSource()
                    + Files.readString(Ledgers.GOLDEN_DIRECTORY.resolve("Basket.java.txt"))));
    Release ledgerRelease = Release.load(ledgerJar);
    List<StreamChange> changes = new ArrayList<>(runLedger(ledgerRelease));
    changes.addAll(runBasket(ledgerRelease));
    changes.addAll(runFreight(freightReleases.get(0), freightReleases.get(1)));
    HistoryFile.writeChanges(outputDirectory.resolve("streams.history"), changes.iterator());
    Files.writeString(
        outputDirectory.resolve("expected.txt"), GoldenCorpusTest.replayCorpus(outputDirectory));
  }

  private static List<StreamChange> runLedger(Release release) {
    try (WorkflowTester tester = WorkflowTester.fromRelease(release)) {
      tester.sendSignal(Ledgers.STREAM_ID, Ledgers.createPayload("Put", 1, "{'keys':'a'}"));
      Ledgers.runRandomSteps(tester, 1, 100);
      tester.sendSignal(Ledgers.STREAM_ID, Ledgers.createPayload("Close", 1, "{}"));
      JsonValue row = JsonValue.of(Map.of("amount", JsonValue.of(7)));
      tester.importRows(
          "ledger/imported",
          new RowChange("accounts", RowChange.Operation.INSERT, JsonValue.NULL, row));
      tester.advanceTime(Duration.ofSeconds(1));
      tester.cancelWorkflow("ledger/imported", "duplicate");
      return listChanges(tester, Ledgers.STREAM_ID, "ledger/imported");
    }
  }

  private static List<StreamChange> runBasket(Release release) {
    List<String> sizes = List.of("LARGE", "SMALL", "MEDIUM");
    try (WorkflowTester tester = WorkflowTester.fromRelease(release)) {
      for (int step = 0; step < 50; step++) {
        String json =
            "{'sku':'s%d','note':'n%d','price':%d.5%s,'size':'%s'}"
                .formatted(step % 7, step, step % 3, "0".repeat(step % 2), sizes.get(step % 3));
        tester.sendSignal("basket/1", Ledgers.createPayload("Add", 1, json));
      }
      return listChanges(tester, "basket/1");
    }
  }

  private static List<StreamChange> runFreight(Release first, Release last) {
    try (WorkflowTester tester = WorkflowTester.fromRelease(first)) {
      tester.sendSignal("shipment/1", Ledgers.createPayload("Booked", 1, BOOKED));
      tester.runDueTasks();
      tester.deployRelease(last);
      tester.sendSignal("shipment/1", Ledgers.createPayload("Scanned", 2, "{'location':'Venlo'}"));
      tester.migrateWorkflow("shipment/1", 2);
      tester.sendSignal(
          "shipment/1", Ledgers.createPayload("Scanned", 1, "{'locations':['Kehl','Weil']}"));
      tester.sendSignal("shipment/1", Ledgers.createPayload("Delivered", 1, "{'damageCents':700}"));
      tester.advanceTime(Duration.ofDays(365));
      return listChanges(tester, "shipment/1", "claim/1");
    }
  }

  private static List<StreamChange> listChanges(WorkflowTester tester, String... streamIds) {
    return Stream.of(streamIds)
        .flatMap(
            streamId ->
                tester.getHistory(streamId).stream()
                    .map(
                        record ->
                            StreamChange.newBuilder()
                                .setStreamId(streamId)
                                .setRecord(record)
                                .build()))
        .toList();
  }
}
