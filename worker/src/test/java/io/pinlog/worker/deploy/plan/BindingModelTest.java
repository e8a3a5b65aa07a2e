package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.worker.deploy.plan.BindingModel.Configuration;
import io.pinlog.worker.deploy.plan.BindingModel.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No sequence of commands loses a fix without a flag, and each printed flag ends its refusal. */
final class BindingModelTest {
  /** Each further command takes about 25 times as long. */
  private static final int DEPTH = Integer.getInteger("pinlog.modelDepth", 3);

  private static final int WALK_COUNT = Integer.getInteger("pinlog.modelWalkCount", 20);
  private static final int WALK_LENGTH = 8;

  static List<Configuration> listConfigurations() {
    List<Configuration> configurations = new ArrayList<>();
    for (Kind kind : List.of(Kind.HANDLER, Kind.CONVERTER, Kind.PROJECTOR)) {
      configurations.add(new Configuration(kind, false, false));
      configurations.add(new Configuration(kind, true, false));
      configurations.add(new Configuration(kind, false, true));
    }
    configurations.add(new Configuration(Kind.RAISED_PROJECTOR, false, true));
    return configurations;
  }

  @ParameterizedTest
  @MethodSource("listConfigurations")
  void everySequenceKeepsItsFixes(Configuration configuration) {
    Map<String, Integer> counts = new TreeMap<>();
    explore(new BindingModel(configuration), DEPTH, counts);
    System.out.println(configuration + ": " + counts);
    assertThat(counts)
        .containsKeys("deploy", "deploy --bind", "rollback", "patch", "retire", "mismatch");
  }

  @ParameterizedTest
  @MethodSource("listConfigurations")
  void longRandomSequencesKeepTheirFixes(Configuration configuration) {
    Map<String, Integer> counts = new TreeMap<>();
    for (int seed = 0; seed < WALK_COUNT; seed++) {
      Random random = new Random(seed);
      BindingModel model = new BindingModel(configuration);
      for (int step = 0; step < WALK_LENGTH; step++) {
        // Most successors are deploys, so half of the steps choose among the first few.
        List<BindingModel> successors = model.listSuccessors(counts);
        int bound = random.nextBoolean() ? successors.size() : Math.min(8, successors.size());
        model = successors.get(random.nextInt(bound));
      }
    }
    assertThat(counts).containsKey("deploy --bind");
  }

  private static void explore(BindingModel model, int depth, Map<String, Integer> counts) {
    if (depth > 0) {
      model.listSuccessors(counts).forEach(next -> explore(next, depth - 1, counts));
    }
  }
}
