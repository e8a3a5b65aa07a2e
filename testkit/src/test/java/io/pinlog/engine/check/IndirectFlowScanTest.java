package io.pinlog.engine.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.engine.Release;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The scan follows a static field's object, and a hash order, through fields and containers. */
class IndirectFlowScanTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      import java.util.stream.*;
      enum Mode { SEA, AIR }
      record Filed(String name, List<Mode> modes) {}
      class Rule { int count; void addUse() { count++; } }
      record Cart(List<String> items) {}
      record Basket(List<String> items) { Basket { items = new ArrayList<>(items); } }
      class Folder { List<String> names = Sample.DEFAULTS; }
      class Claim {
        List<String> documents = new ArrayList<>();
        Map<String, List<String>> byKind = new TreeMap<>();
        Map<String, Integer> fees = new TreeMap<>();
        List<Rule> rules = new ArrayList<>();
        Rule rule;
        Cart cart;
        Folder folder;
        List<String> getDocuments() { return documents; }
        void setDocuments(List<String> documents) { this.documents = documents; }
        void addDocument(String name) { documents.add(name); }
        void appendToCopy(String name) { documents = new ArrayList<>(documents); documents.add(name); }
      }
      @Workflow(type = "sample", version = 1, startsOn = Filed.class)
      class Sample implements Logic<Claim, Filed> {
        static final List<String> DEFAULTS = new ArrayList<>(List.of("CMR"));
        static final List<String> NAMES = List.of("CMR");
        static final Map<String, List<String>> LISTS = Map.of("a", new ArrayList<>());
        static final Map<String, Integer> FEES = Map.of("fuel", 5, "toll", 3);
        static final Map<String, Integer> LIMITS = new TreeMap<>(FEES);
        static final String[] KINDS = {"CMR"};
        static final Comparator<String> BY_LENGTH = Comparator.comparing(String::length);
        static final Cart FULL_CART = new Cart(DEFAULTS);
        static final Rule RULE = new Rule();
        static final List<Rule> RULES = List.of(new Rule());
        static final Cart EMPTY_CART = new Cart(List.of());
        static final Basket EMPTY_BASKET = new Basket(List.of());
        static final int[][] GRID = new int[2][2];
        public Claim createInitialState() { Claim claim = new Claim(); claim.documents = DEFAULTS; return claim; }
        public Claim applyEvent(Claim claim, Filed filed, Context context) {
          String name = filed.name();
          Stream<Mode> modes = filed.modes().stream();
          BODY
          return claim;
        }
      }
      """;

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | claim.documents = DEFAULTS; claim.documents.add(name);
          true  | if (name.isEmpty()) claim.setDocuments(DEFAULTS); claim.getDocuments().add(name);
          true  | claim.documents = DEFAULTS; claim.addDocument(name);
          true  | claim.documents = DEFAULTS; modes.forEach(mode -> claim.documents.add(name));
          true  | claim.cart = new Cart(DEFAULTS); claim.cart.items().add(name);
          true  | claim.folder = new Folder(); claim.folder.names.add(name);
          true  | claim.rule = RULE; claim.rule.addUse();
          true  | claim.byKind.getOrDefault(name, DEFAULTS).add(name);
          true  | Optional.ofNullable(claim.documents).orElse(DEFAULTS).add(name);
          true  | Optional.ofNullable(claim.documents).orElseGet(() -> DEFAULTS).add(name);
          true  | Objects.requireNonNullElse(claim.documents, DEFAULTS).add(name);
          true  | claim.byKind.putIfAbsent(name, DEFAULTS); claim.byKind.get(name).add(name);
          true  | claim.byKind.computeIfAbsent(name, key -> DEFAULTS).add(name);
          true  | LISTS.get("a").add(name);
          true  | new TreeMap<>(LISTS).get("a").add(name);
          true  | claim.rules.addAll(RULES); for (Rule rule : claim.rules) rule.count++;
          true  | RULES.forEach(Rule::addUse);
          true  | RULES.stream().filter(rule -> rule.count < 5).findFirst().ifPresent(rule -> rule.count++);
          true  | Stream.of(name).forEach(DEFAULTS::add);
          true  | var iterator = DEFAULTS.iterator(); iterator.next(); iterator.remove();
          true  | DEFAULTS.subList(0, 1).clear();
          true  | EMPTY_BASKET.items().add(name);
          true  | GRID[0][0]++;
          true  | for (var entry : LIMITS.entrySet()) entry.setValue(1);
          true  | new ArrayList<>(LIMITS.entrySet()).get(0).setValue(1);
          true  | Optional.of(DEFAULTS).get().add(name);
          false | claim.fees.putAll(LIMITS); for (var entry : claim.fees.entrySet()) entry.setValue(1);
          false | claim.byKind.put(name, new ArrayList<>(DEFAULTS)); claim.byKind.get(name).add(name);
          false | claim.byKind.put(name, new ArrayList<>(Arrays.asList(KINDS))); claim.byKind.get(name).add(name);
          false | claim.byKind.put(name, new ArrayList<>(FULL_CART.items())); claim.byKind.get(name).add(name);
          false | new TreeMap<String, List<String>>(BY_LENGTH).computeIfAbsent(name, key -> new ArrayList<>()).add(name);
          false | claim.documents.add(name);
          false | claim.documents.add(name); claim.documents = DEFAULTS;
          false | if (name.isEmpty()) claim.documents = DEFAULTS; else claim.addDocument(name);
          false | claim.documents = new ArrayList<>(DEFAULTS); claim.documents.add(name);
          false | claim.documents = DEFAULTS; claim.appendToCopy(name); claim.addDocument(name);
          false | claim.documents.addAll(DEFAULTS); claim.documents.add(DEFAULTS.get(0));
          false | new Basket(DEFAULTS).items().add(name);
          false | new ArrayList<>(claim.byKind.getOrDefault(name, DEFAULTS)).add(name);
          false | if (name.isEmpty()) claim.documents = NAMES; if (!name.isEmpty()) claim.addDocument(name);
          false | if (name.isEmpty()) claim.cart = EMPTY_CART; if (!name.isEmpty()) claim.cart.items().add(name);
          false | claim.byKind.put("a", DEFAULTS); claim.byKind.remove(name);
          false | claim.rules.addAll(RULES); claim.rules.removeIf(rule -> rule.count > 0); claim.rules.iterator().remove();
          false | RULES.forEach(rule -> claim.documents.add(name + rule.count));
          false | RULES.stream().map(rule -> new Rule()).forEach(Rule::addUse);
          """)
  void refusesOnlyAChangeOfAStaticObject(boolean isRefused, String body) {
    assertFinding(isRefused, body, Hazard.MUTABLE_STATIC);
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | modes.collect(Collectors.groupingBy(mode -> mode, Collectors.counting())).entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
          true  | FEES.entrySet().stream().sorted(Map.Entry.<String, Integer>comparingByValue().reversed()).findFirst();
          true  | FEES.entrySet().stream().sorted((left, right) -> left.getValue() - right.getValue()).toList();
          true  | new HashMap<>(FEES).forEach((key, cents) -> claim.documents.add(key));
          true  | Set<String> names = new HashSet<>(); names.addAll(FEES.keySet()); claim.documents.addAll(names);
          true  | modes.collect(Collectors.groupingBy(mode -> "all", TreeMap::new, Collectors.toSet())).forEach((key, set) -> set.iterator());
          true  | modes.collect(Collectors.partitioningBy(mode -> true, Collectors.toCollection(HashSet::new))).get(true).iterator();
          true  | Stream.of(name).collect(Collectors.groupingBy(key -> key, Collectors.mapping(key -> Mode.SEA, Collectors.toSet()))).get(name).iterator();
          false | FEES.entrySet().stream().sorted(Map.Entry.<String, Integer>comparingByValue().thenComparing(Map.Entry.comparingByKey())).toList();
          false | FEES.entrySet().stream().sorted(Comparator.comparing(entry -> entry.getKey())).toList();
          false | modes.collect(Collectors.toSet()).stream().sorted(Comparator.comparing(Mode::name)).toList();
          false | claim.fees.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
          false | new HashMap<>(FEES).get(name); new TreeMap<>(FEES).forEach((key, cents) -> claim.documents.add(key));
          false | claim.fees.forEach((key, cents) -> claim.documents.add(key)); claim.fees = new HashMap<>(FEES);
          false | modes.collect(Collectors.groupingBy(mode -> "all", Collectors.mapping(Mode::name, Collectors.toSet()))).get(name).iterator();
          false | modes.collect(Collectors.groupingBy(mode -> "all", Collectors.toCollection(TreeSet::new))).get(name).iterator();
          """)
  void refusesOnlyAUseOfHashOrder(boolean isRefused, String body) {
    assertFinding(isRefused, body, Hazard.ITERATION_ORDER);
  }

  @Test
  void hotfixIsRefusedOnlyForWhatItAdds() {
    String body = "claim.documents = DEFAULTS; claim.documents.add(name);";
    Supplier<List<Release>> replaced = () -> List.of(compileRelease(body));

    assertThat(
            ReleaseChecks.checkDeterminism(
                compileRelease("claim.rule = null;\n" + body), logic -> 1, replaced))
        .get()
        .asString()
        .contains(Hazard.MUTABLE_STATIC.getExplanation());
    assertThatThrownBy(
            () ->
                ReleaseChecks.checkDeterminism(
                    compileRelease(body + "RULE.addUse();"), logic -> 1, replaced))
        .hasMessageContaining("Sample.RULE")
        .hasMessageNotContaining("DEFAULTS");
  }

  private static Release compileRelease(String body) {
    return Release.load(ReleaseCompiler.compileRelease(SOURCE.replace("BODY", body)));
  }

  private static void assertFinding(boolean isRefused, String body, Hazard hazard) {
    Optional<String> finding = ReleaseChecks.findNondeterminism(compileRelease(body));
    if (isRefused) {
      assertThat(finding).get().asString().contains(hazard.getExplanation());
    } else {
      assertThat(finding).isEmpty();
    }
  }
}
