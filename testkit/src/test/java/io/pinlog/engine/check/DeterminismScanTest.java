package io.pinlog.engine.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.pinlog.api.PinlogException;
import io.pinlog.engine.Release;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class DeterminismScanTest {
  private static final String EQUALS_STATEMENTS =
      "context.emitEvent(new Owner(1)); return new Key(new Owner(1)).equals(new Key(new Owner(1)));";
  private static final String EQUALS_MEMBERS =
      """
      record Owner(long amount) {}
      record Key(Owner owner) {
        Owner getOwner() { return owner; }
        long getAmount() { return owner.amount; }
        public boolean equals(Object other) { return other instanceof Key key && (EXPRESSION); }
        public int hashCode() { return 1; }
      }
      """;
  static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.math.*;
      import java.nio.charset.StandardCharsets;
      import java.time.*;
      import java.time.format.*;
      import java.util.*;
      import java.util.function.*;
      import java.util.stream.*;
      record Add(int amount) {}
      enum Color { RED, GREEN }
      @Workflow(type = "sample", version = 1, startsOn = Add.class)
      class Sample implements Logic<String, Add> {
        public String applyEvent(String state, Add add, Context context) { return compute(add, context) == null ? "" : "x"; }
        Object compute(Add add, Context context) { %s }
        %s
      }
      """;

  private static final String CART_MEMBERS =
      """
      static class Item {}
      record Line(String name, Color color) {}
      record Note(String text) {}
      static class Cart {
        List<Item> items = new ArrayList<>();
        List<String> tags = new ArrayList<>();
        List<Line> lines = new ArrayList<>();
        Map<String, Boolean> flags = new TreeMap<>();
        Map<String, List<Color>> colors = new TreeMap<>();
      }
      public Object createView(String state) { return new Cart(); }
      static <T> List<T> appendElement(List<T> list, T element) { List<T> copy = new ArrayList<>(list); copy.add(element); return copy; }
      static String prefixText(String text) { return "cart: " + text; }
      static void logMessage(Context context, String message) { context.logInfo(message); }
      """;

  static Stream<Arguments> listViolations() {
    return Stream.of(
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "return add == NONE;",
            "static final Add NONE = new Add(0);"),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            EQUALS_STATEMENTS,
            EQUALS_MEMBERS.replace("EXPRESSION", "getOwner() != null && owner == key.getOwner()")),
        arguments(Hazard.REFERENCE_COMPARISON, "return context.getKey() != \"none\";", ""),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "return new Key(context.getKey()).equals(new Key(context.getKey()));",
            "record Key(String name) { public boolean equals(Object other) { return this == other || other instanceof Key key && (name == key.name); } public int hashCode() { return 1; } }"),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "return compareAmounts((long) add.amount(), 5000L);",
            "int compareAmounts(Long left, Long right) { return left == right ? 0 : left < right ? -1 : 1; }"),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "return compareAdds(add, add, add);",
            "int compareAdds(Add left, Add right, Add selected) { return left == selected ? -1 : left.amount() - right.amount(); }"),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "return isSame(add, NONE);",
            "static final Add NONE = new Add(0); boolean isSame(Add first, Add second) { return first == second; }"),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "return isSame(context.getKey(), \"none\");",
            "<T> boolean isSame(T first, T second) { return first == second; }"),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "Cart cart = new Cart(List.of(add), add); return cart.items().get(0) == cart.selected();",
            "record Cart(List<Add> items, Add selected) {}"),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "String previous = null; for (String name : List.of(context.getKey())) { if (name == previous) return null; previous = name; } return previous;",
            ""),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "return clear(add) == add;",
            "static final Add NONE = new Add(0); Add clear(Add add) { return add.amount() < 0 ? add : NONE; }"),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "return new BigDecimal(add.amount()) == BigDecimal.ZERO;",
            ""),
        arguments(
            Hazard.MUTABLE_STATIC,
            "return EMPTY.items().add(add);",
            "record Cart(List<Add> items) {} static final Cart EMPTY = new Cart(new ArrayList<>());"),
        arguments(
            Hazard.MUTABLE_STATIC,
            "return getItems().add(add);",
            "static final List<Add> ITEMS = new ArrayList<>(); static List<Add> getItems() { return ITEMS; }"),
        arguments(
            Hazard.ITERATION_ORDER,
            "return Map.of(1, 5, 2, 5).entrySet().stream().min(Map.Entry.comparingByValue());",
            ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "return Collections.max(Set.of(\"a\", \"b\"), Comparator.comparing(String::length));",
            ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "return Set.of(\"a\", \"b\").stream().reduce(String::concat);",
            ""),
        arguments(
            Hazard.IDENTITY_HASH,
            "return \"items \" + new Cart().items;",
            "static class Item {} static class Cart { List<Item> items = new ArrayList<>(); }"),
        arguments(
            Hazard.IDENTITY_HASH,
            "return Map.of(1, List.of(new Item())).toString();",
            "static class Item {}"),
        arguments(
            Hazard.IDENTITY_HASH, "return \"%s\".formatted(new Item());", "static class Item {}"),
        arguments(
            Hazard.IDENTITY_HASH,
            "return \"\" + new Attachment(new byte[1]);",
            "record Attachment(byte[] data) {}"),
        arguments(
            Hazard.IDENTITY_HASH,
            "Cart cart = new Cart(); String text = \"Submitted \" + cart.items; context.logInfo(text); context.emitEvent(new Note(text)); return null;",
            CART_MEMBERS),
        arguments(
            Hazard.IDENTITY_HASH,
            "Cart cart = new Cart(); String text = prefixText(\"\" + cart.items); logMessage(context, text); cart.tags.add(text); return null;",
            CART_MEMBERS),
        arguments(
            Hazard.IDENTITY_HASH,
            "Cart cart = new Cart(); StringBuilder text = new StringBuilder(); text.append(cart.items); context.logInfo(text.toString()); context.emitEvent(new Note(text.toString())); return null;",
            CART_MEMBERS),
        arguments(
            Hazard.IDENTITY_HASH,
            "Cart cart = new Cart(); return \"%s %s\".formatted(\"items\", cart.items);",
            CART_MEMBERS),
        arguments(
            Hazard.IDENTITY_HASH,
            "Cart cart = new Cart(); return \"\" + appendElement(cart.items, new Item());",
            CART_MEMBERS),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "Cart cart = new Cart(); return cart.lines.getFirst() == cart.lines.getLast();",
            CART_MEMBERS),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "Cart cart = new Cart(); return cart.tags.getFirst() == cart.tags.getLast();",
            CART_MEMBERS),
        arguments(
            Hazard.REFERENCE_COMPARISON,
            "Cart cart = new Cart(); String first = context.getKey(); cart.tags.sort((left, right) -> left == first ? 0 : 1); return null;",
            CART_MEMBERS),
        arguments(
            Hazard.IDENTITY_HASH,
            "Cart cart = new Cart(); cart.tags = cart.items.stream().map(item -> \"%s\".formatted(item)).toList(); context.logInfo(\"\" + cart.tags); return null;",
            CART_MEMBERS),
        arguments(Hazard.CLOCK, "return System.nanoTime();", ""),
        arguments(Hazard.CLOCK, "return LocalDate.now();", ""),
        arguments(Hazard.CLOCK, "return new Date();", ""),
        arguments(Hazard.CLOCK, "Supplier<Instant> clock = Instant::now; return clock.get();", ""),
        arguments(
            Hazard.CLOCK,
            "return Holder.START;",
            "static class Holder { static final Instant START = Instant.now(); }"),
        arguments(
            Hazard.CLOCK,
            "Source source = new Live(); return source.read();",
            "interface Source { long read(); } static class Live implements Source { public long read() { return System.nanoTime(); } }"),
        arguments(
            Hazard.CLOCK,
            "return \"\" + new Stamp();",
            "static class Stamp { public String toString() { return Instant.now().toString(); } }"),
        arguments(
            Hazard.CLOCK,
            "Source source = () -> 1; return source.stamp();",
            "interface Source { long read(); default long stamp() { return System.nanoTime(); } }"),
        arguments(
            Hazard.TIME_ZONE_RULES,
            "return context.getTime().atZone(ZoneId.of(\"Europe/Paris\"));",
            ""),
        arguments(
            Hazard.TIME_ZONE_RULES,
            "return Stream.of(context.getKey()).map(ZoneId::of).toList();",
            ""),
        arguments(
            Hazard.LOCALE_DATA,
            "return DateTimeFormatter.ofLocalizedTime(FormatStyle.SHORT).withLocale(Locale.US);",
            ""),
        arguments(Hazard.APPROXIMATE_MATH, "return Math.pow(1.03, add.amount());", ""),
        arguments(
            Hazard.EXCEPTION_MESSAGE,
            "try { return (String) (Object) add; } catch (RuntimeException e) { return e.getMessage(); }",
            ""),
        arguments(
            Hazard.EXCEPTION_MESSAGE,
            "try { return List.of().get(0); } catch (IndexOutOfBoundsException e) { return \"failed: \" + e; }",
            ""),
        arguments(
            Hazard.RESOURCE_ERROR,
            "try { return compute(add, context); } catch (StackOverflowError e) { return add; }",
            ""),
        arguments(
            Hazard.RESOURCE_ERROR, "try { compute(add, context); } finally { return add; }", ""),
        arguments(
            Hazard.RESOURCE_ERROR,
            "for (int i = 0; i < 2; i++) { try { compute(add, context); } finally { continue; } } return add;",
            ""),
        arguments(Hazard.RANDOMNESS, "return Math.random();", ""),
        arguments(Hazard.RANDOMNESS, "return new Random().nextInt();", ""),
        arguments(
            Hazard.RANDOMNESS, "return Stream.of(1).map(n -> UUID.randomUUID()).toList();", ""),
        arguments(Hazard.INPUT_OUTPUT, "System.out.println(add); return add;", ""),
        arguments(Hazard.INPUT_OUTPUT, "return new java.io.File(\"rates\").length();", ""),
        arguments(Hazard.ENVIRONMENT, "return System.getenv(\"REGION\");", ""),
        arguments(Hazard.THREADS, "return List.of(1, 2).parallelStream().findAny();", ""),
        arguments(
            Hazard.THREADS,
            "return java.util.concurrent.CompletableFuture.supplyAsync(() -> 1);",
            ""),
        arguments(
            Hazard.THREADS,
            "return Helper.currentThread();",
            "static class Helper extends Thread {}"),
        arguments(Hazard.THREADS, "add.notifyAll(); return 1;", ""),
        arguments(
            Hazard.THREADS, "try { add.wait(1); } catch (InterruptedException e) {} return 1;", ""),
        arguments(Hazard.REFLECTION, "return Add.class.getDeclaredMethods();", ""),
        arguments(Hazard.REFLECTION, "return readSensor();", "native int readSensor();"),
        arguments(Hazard.MUTABLE_STATIC, "return ++count;", "static int count;"),
        arguments(
            Hazard.MUTABLE_STATIC,
            "return SEEN.add(add);",
            "static final Set<Add> SEEN = new HashSet<>();"),
        arguments(
            Hazard.MUTABLE_STATIC,
            "var counts = COUNTS; return counts[0]++;",
            "static final int[] COUNTS = {0};"),
        arguments(
            Hazard.MUTABLE_STATIC,
            "return NEXT.incrementAndGet();",
            "static final java.util.concurrent.atomic.AtomicLong NEXT = new java.util.concurrent.atomic.AtomicLong();"),
        arguments(
            Hazard.MUTABLE_STATIC,
            "return SEEDED.nextInt();",
            "static final Random SEEDED = new Random(1);"),
        arguments(
            Hazard.MUTABLE_STATIC,
            "return IDS.next();",
            "static final Ids IDS = new Ids(); static class Ids { int last; int next() { return ++last; } }"),
        arguments(Hazard.IDENTITY_HASH, "return System.identityHashCode(add);", ""),
        arguments(Hazard.IDENTITY_HASH, "return Color.RED.hashCode();", ""),
        arguments(Hazard.IDENTITY_HASH, "return new Object().hashCode();", ""),
        arguments(
            Hazard.IDENTITY_HASH,
            "return new Paint(Color.RED).hashCode();",
            "record Paint(Color color) {}"),
        arguments(Hazard.IDENTITY_HASH, "return Objects.hash(add.amount(), Color.RED);", ""),
        arguments(Hazard.IDENTITY_HASH, "return Objects.hashCode(Color.RED);", ""),
        arguments(Hazard.IDENTITY_HASH, "return Arrays.hashCode(Color.values());", ""),
        arguments(
            Hazard.IDENTITY_HASH, "return List.of(Optional.of(DayOfWeek.MONDAY)).hashCode();", ""),
        arguments(Hazard.IDENTITY_HASH, "return EnumSet.allOf(Color.class).hashCode();", ""),
        arguments(
            Hazard.IDENTITY_HASH,
            "return Stream.of(Color.RED).map(Object::hashCode).toList();",
            ""),
        arguments(
            Hazard.IDENTITY_HASH,
            "return selectShard(Color.RED);",
            "int selectShard(Object key) { return key.hashCode() % 4; }"),
        arguments(
            Hazard.IDENTITY_HASH,
            "return new Palette(null).hashCode();",
            "record Palette(List<Color> colors) {}"),
        arguments(
            Hazard.IDENTITY_HASH,
            "return selectShard(Size.SMALL);",
            "interface Label {} enum Size implements Label { SMALL } int selectShard(Label label) { return label.hashCode(); }"),
        arguments(Hazard.IDENTITY_HASH, "return \"id-\" + new Plain();", "static class Plain {}"),
        arguments(Hazard.IDENTITY_HASH, "return \"id-\" + new int[] {1};", ""),
        arguments(
            Hazard.IDENTITY_HASH,
            "return new Key().hashCode();",
            "static class Key { Color color = Color.RED; public int hashCode() { return Objects.hash(color); } }"),
        arguments(
            Hazard.ITERATION_ORDER,
            "return List.copyOf(ZONES.get(\"eu\"));",
            "static final Map<String, Set<String>> ZONES = Map.of(\"eu\", Set.of(\"de\", \"fr\"));"),
        arguments(
            Hazard.ITERATION_ORDER,
            "for (var entry : new TreeMap<>(Map.of(\"eu\", Set.of(1, 2))).entrySet()) return entry.getValue().iterator().next(); return null;",
            ""),
        arguments(Hazard.ITERATION_ORDER, "return List.of(Set.of(1, 2)).toString();", ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "return List.of(Set.of(1, 2)).stream().flatMap(Set::stream).toList();",
            ""),
        arguments(
            Hazard.ITERATION_ORDER, "return Optional.of(Set.of(1, 2)).map(ArrayList::new);", ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "List<Object> all = new ArrayList<>(); List.of(Set.of(1, 2)).forEach(set -> all.addAll(set)); return all;",
            ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "Set<?>[] sets = {Set.of(1, 2)}; return sets[0].toArray();",
            ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "Map<String, Set<Color>> groups = new TreeMap<>(); groups.computeIfAbsent(\"a\", key -> new HashSet<>()).add(Color.RED); return groups.get(\"a\").toArray();",
            ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "Source source = new Fixed(); return source.read().toArray();",
            "interface Source { Set<Integer> read(); } static class Fixed implements Source { public Set<Integer> read() { return Set.of(1, 2); } }"),
        arguments(
            Hazard.ITERATION_ORDER,
            "Sink sink = new First(); return sink.accept(Set.of(1, 2));",
            "interface Sink { int accept(Iterable<Integer> values); } static class First implements Sink { public int accept(Iterable<Integer> values) { return values.iterator().next(); } }"),
        arguments(
            Hazard.ITERATION_ORDER,
            "Supplier<Set<Integer>> source = () -> Set.of(1, 2); return source.get().toArray();",
            ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "return Stream.of(Color.values()).collect(Collectors.toSet()).toArray();",
            ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "return new HashSet<>(new Palette(null).colors()).toArray();",
            "record Palette(List<Color> colors) {}"),
        arguments(
            Hazard.ITERATION_ORDER,
            "return new HashSet<>(List.of(new Key())).toArray();",
            "static class Key { Color color = Color.RED; public int hashCode() { return Objects.hash(color); } }"),
        arguments(Hazard.DEFAULT_LOCALE, "return context.getKey().toUpperCase();", ""),
        arguments(Hazard.DEFAULT_LOCALE, "return String.format(\"%.2f\", 1.5);", ""),
        arguments(Hazard.DEFAULT_LOCALE, "return DateTimeFormatter.ofPattern(\"d MMM\");", ""),
        arguments(
            Hazard.DEFAULT_TIME_ZONE,
            "return context.getTime().atZone(ZoneId.systemDefault());",
            ""),
        arguments(Hazard.DEFAULT_CHARSET, "return context.getKey().getBytes();", ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "for (String name : Set.of(\"a\", \"b\")) return name; return null;",
            ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "return RATES.keySet().stream().map(String::trim).toList();",
            "static final Map<String, Integer> RATES = Map.of(\"a\", 1, \"b\", 2);"),
        arguments(
            Hazard.ITERATION_ORDER,
            "return copy(Set.of(1, 2));",
            "List<Integer> copy(Set<Integer> values) { return new ArrayList<>(values); }"),
        arguments(
            Hazard.ITERATION_ORDER,
            "return \"\" + new Tags(Set.of()).names();",
            "record Tags(Set<String> names) { Tags { names = Set.copyOf(names); } }"),
        arguments(
            Hazard.ITERATION_ORDER,
            "Map<Color, Integer> counts = new HashMap<>(); for (Color color : Color.values()) counts.put(color, 1); return List.copyOf(counts.keySet());",
            ""),
        arguments(
            Hazard.ITERATION_ORDER,
            "return Stream.of(1, 2).collect(Collectors.groupingBy(n -> Color.values()[n - 1])).toString();",
            ""));
  }

  private static Arguments createEqualsCase(String expression) {
    return arguments(EQUALS_STATEMENTS, EQUALS_MEMBERS.replace("EXPRESSION", expression));
  }

  static Stream<Arguments> listDeterministicCode() {
    return Stream.of(
        arguments(
            "return getName(context.getKey(), new Square());",
            "sealed interface Shape {} static final class Square implements Shape {} String getName(String name, Shape shape) { return Optional.ofNullable(name).orElseThrow(() -> new IllegalStateException(\"No name: \" + shape)); }"),
        arguments(
            "return getName(context.getKey(), new Square());",
            "sealed interface Shape {} static final class Square implements Shape {} String getName(String name, Shape shape) { return Objects.requireNonNull(name, \"No name: \" + shape); }"),
        arguments(
            "if (context.getKey().isEmpty()) throw createFailure(new Square()); return null;",
            "sealed interface Shape {} static final class Square implements Shape {} RuntimeException createFailure(Shape shape) { return new IllegalStateException(\"Unexpected \" + shape); }"),
        arguments(
            "return copyList(List.of(new Square())).size() + \" \" + copyList(Arrays.asList(context.getKey().split(\",\")));",
            "static class Square {} static <T> List<T> copyList(List<T> list) { return list.stream().collect(Collectors.toList()); }"),
        arguments(
            "new Square(); Object value = new Circle(); return String.valueOf((Shape) value);",
            "sealed interface Shape {} static final class Square implements Shape {} record Circle() implements Shape {}"),
        arguments(
            "return String.valueOf(Stream.of(new Square()).collect(Collectors.mapping(square -> square.name, Collectors.toList())));",
            "static class Square { String name; }"),
        createEqualsCase("owner == key.owner || owner.amount == key.owner.amount"),
        createEqualsCase(
            "owner == null || key.owner == null ? owner == key.owner : owner.amount == key.owner.amount"),
        createEqualsCase("getOwner() == key.getOwner() || owner.amount == key.owner.amount"),
        createEqualsCase("owner == key.owner || getOwner().equals(key.getOwner())"),
        createEqualsCase("owner == key.owner || getAmount() == key.getAmount()"),
        arguments(
            "return new Key(context.getKey()).equals(new Key(context.getKey()));",
            "record Key(String name) { public boolean equals(Object other) { return this == other || other instanceof Key key && (name == key.name || name != null && name.equals(key.name)); } public int hashCode() { return 1; } }"),
        arguments(
            "return new Key(context.getKey()).equals(new Key(context.getKey()));",
            "record Key(String name) { public boolean equals(Object other) { return this == other || other instanceof Key key && (name() == key.name() || Objects.equals(name(), key.name())); } public int hashCode() { return 1; } }"),
        arguments(
            "return compareAmounts((long) add.amount(), 5000L);",
            "int compareAmounts(Long left, Long right) { if (left == right) return 0; return left < right ? -1 : left > right ? 1 : 0; }"),
        arguments(
            "return compareAmounts((long) add.amount(), 5000L);",
            "int compareAmounts(Long left, Long right) { return left == right || left.equals(right) ? 0 : left < right ? -1 : 1; }"),
        arguments(
            "return compareAmounts((long) add.amount(), 5000L);",
            "int compareAmounts(Long left, Long right) { int result = 0; if (left != right) { if (left < right) result = -1; if (left > right) result = 1; } return result; }"),
        arguments(
            "return compareAmounts((long) add.amount(), 5000L);",
            "int compareAmounts(Long left, Long right) { return left == right ? 0 : left == null ? -1 : 1; }"),
        arguments(
            "context.logInfo(new Cart().items.stream().map(item -> \"%s\".formatted(item)).collect(Collectors.joining())); return null;",
            CART_MEMBERS),
        arguments(
            "return compareNames(context.getKey(), \"a\");",
            "int compareNames(String left, String right) { return left == right ? 0 : left.compareTo(right); }"),
        arguments(
            "Cart cart = new Cart(); cart.items = appendElement(cart.items, new Item()); cart.tags = appendElement(cart.tags, \"a\"); return \"Tags: \" + cart.tags + \"%s\".formatted(appendElement(cart.tags, \"b\").getLast());",
            CART_MEMBERS),
        arguments(
            "Cart cart = new Cart(); logMessage(context, \"Items: \" + cart.items); context.logInfo(prefixText(\"%s\".formatted(cart.items))); return prefixText(\"a\");",
            CART_MEMBERS),
        arguments(
            "Cart cart = new Cart(); context.logInfo(formatItems(cart)); return null;",
            CART_MEMBERS + "String formatItems(Cart cart) { return \"\" + cart.items; }"),
        arguments(
            "Cart cart = new Cart(); String text = \"Items: \" + cart.items; if (!text.isEmpty()) context.logInfo(text); if (add.amount() < 0) throw context.rejectSignal(text); return null;",
            CART_MEMBERS),
        arguments(
            "Cart cart = new Cart(); StringBuilder text = new StringBuilder(); text.append(cart.items); context.logInfo(text.toString()); return null;",
            CART_MEMBERS),
        arguments(
            "context.logInfo(\"\" + new Box()); return null;",
            "static class Item {} static class Box { List<Item> items = List.of(); public String toString() { return \"Box \" + items; } }"),
        arguments(
            "Cart cart = new Cart(); return cart.flags.get(\"paid\") != cart.flags.get(\"shipped\") || cart.colors.get(\"a\").getFirst() == cart.colors.get(\"b\").getFirst();",
            CART_MEMBERS),
        arguments(
            "Cart cart = new Cart(); appendElement(cart.tags, \"a\"); List<Boolean> flags = appendElement(List.of(true), false); return flags.getFirst() == flags.getLast();",
            CART_MEMBERS),
        arguments(
            "Cart cart = new Cart(); cart.tags.sort((left, right) -> left == right ? 0 : left.compareTo(right)); return null;",
            CART_MEMBERS),
        arguments(
            "Object value = add; return \"text\" + (value instanceof Item);",
            "static class Item {}"),
        arguments(
            "return Color.values()[add.amount()] == Color.RED && context.getTime().atOffset(ZoneOffset.UTC).getMonth() == Month.MAY;",
            ""),
        arguments(
            "List<Item> items = List.of(new Item()); return \"%s %s\".formatted(items.get(0).name, List.of(Color.RED)) + items.size() + items.stream().map(item -> item.name).toList() + items.stream().collect(Collectors.mapping(item -> item.name, Collectors.toList())) + new Node(null, List.of(add));",
            "static class Item { String name; } record Node(Node next, List<Add> adds) {}"),
        arguments(
            "Attachment file = new Attachment(new byte[1]); context.logInfo(\"got \" + file); context.logWarning(\"got %s\".formatted(file)); if (add.amount() < 0) throw context.rejectSignal(\"bad \" + file); return null;",
            "record Attachment(byte[] data) {}"),
        arguments(
            "return clamp(add) == add;",
            "Add clamp(Add add) { return add.amount() < 0 ? new Add(0) : add.amount() > 9 ? clamp(new Add(9)) : add; }"),
        arguments(
            "Add first = List.of(add).get(0); Add next = first.amount() < 0 ? new Add(0) : first; return next != first;",
            ""),
        arguments(
            "Palette palette = new Palette(List.of(Color.RED), Map.of()); return palette.colors().get(0) == palette.colors().get(add.amount()) || palette.byName().get(\"a\") == palette.byName().get(\"b\") || (Object) add.getClass() == context.getClass();",
            "record Palette(List<Color> colors, Map<String, Color> byName) {}"),
        arguments(
            "Object value = add; return value == MISSING;",
            "static final Object MISSING = new Object();"),
        arguments(
            "return EMPTY.copyItems().add(add);",
            "record Cart(List<Add> items) { List<Add> copyItems() { return new ArrayList<>(items); } } static final Cart EMPTY = new Cart(List.of());"),
        arguments(
            "return Set.of(1, 2).stream().max(Comparator.naturalOrder()).get() + Set.of(1, 2).stream().reduce(0, Integer::sum) + Collections.min(Set.of(1, 2));",
            ""),
        arguments(
            "return Map.of(1, 5, 2, 5).entrySet().stream().min(Map.Entry.<Integer, Integer>comparingByValue().thenComparing(Map.Entry.comparingByKey()));",
            ""),
        arguments(
            "return Objects.hash(add, Color.RED.name(), Color.RED.ordinal()) + Arrays.hashCode(new int[] {1}) + Set.of(\"a\", \"b\").hashCode();",
            ""),
        arguments(
            "for (Set<Integer> set : List.of(Set.of(1, 2))) if (set.contains(1)) return set.size(); return null;",
            ""),
        arguments(
            "return List.copyOf(ROUTES.get(\"a\"));",
            "static final Map<String, List<String>> ROUTES = Map.of(\"a\", List.of(\"x\", \"y\"), \"b\", List.of());"),
        arguments(
            "Map<String, Color> colors = new HashMap<>(); colors.put(\"a\", Color.RED); return colors.toString() + colors.keySet().hashCode();",
            ""),
        arguments(
            "return new LinkedHashSet<>(List.of(Color.values())).toString() + Stream.of(Color.values()).map(Color::name).collect(Collectors.toSet());",
            ""),
        arguments(
            "return check(Set.of(1, 2)).size() + check(List.of(1, 2)).toString();",
            "static <T> T check(T value) { return value; }"),
        arguments(
            "return new HashSet<>(List.of(new Key())).contains(new Key());",
            "static class Key { Color color = Color.RED; public int hashCode() { return Objects.hash(color); } }"),
        arguments(
            "return new Key().hashCode();",
            "static class Key { Color color = Color.RED; public int hashCode() { return Objects.hash(color.name()); } }"),
        arguments(
            "Object value = add; return switch (value) { case Add(int amount) when amount > 0 -> add.toString() + add.hashCode(); case Color.RED -> \"red\"; default -> \"\"; };",
            ""),
        arguments(
            "assert add != null; return switch (Color.valueOf(\"RED\")) { case RED -> switch (context.getKey()) { case \"a\" -> 1; default -> 2; }; case GREEN -> 3; };",
            ""),
        arguments(
            "return IntStream.range(0, 9).boxed().sorted(Comparator.comparing(n -> -n)).collect(Collectors.groupingBy(n -> n % 2)).toString();",
            ""),
        arguments(
            "return new BigDecimal(\"1.5\").multiply(BigDecimal.TEN).setScale(2, RoundingMode.HALF_EVEN).toPlainString();",
            ""),
        arguments(
            "return context.getTime().plus(Duration.ofDays(3)).atZone(ZoneId.of(\"UTC+2\")).format(DateTimeFormatter.ofPattern(\"yyyy-MM-dd'Week'HH\"));",
            ""),
        arguments("return StrictMath.pow(1.03, Math.sqrt(add.amount()));", ""),
        arguments(
            "int count = 0; try { try { return 1 / add.amount(); } finally { count++; } } catch (RuntimeException e) { return count; }",
            ""),
        arguments(
            "int count = 0; while (count < 2) { try { synchronized (add) { continue; } } finally { count++; } } return count;",
            ""),
        arguments(
            "try { return 1 / add.amount(); } catch (ArithmeticException e) { return e.getMessage(); }",
            ""),
        arguments(
            "try (var numbers = Stream.of(1)) { return numbers.count(); } catch (RuntimeException e) { throw context.rejectSignal(e.getMessage()); }",
            ""),
        arguments("return DateTimeFormatter.ofPattern(\"d MMM\").withLocale(Locale.US);", ""),
        arguments(
            "return \"%s/%s 100%%done\".formatted(1, 2) + String.format(Locale.ROOT, \"%d\", 3).toUpperCase(Locale.ROOT);",
            ""),
        arguments(
            "return new String(context.getKey().getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8) + new Random(add.amount()).nextInt() + context.getRandom().nextInt(6);",
            ""),
        arguments(
            "return CODES.contains(\"a\") && CODES.stream().anyMatch(String::isEmpty) ? CODES.stream().sorted().toList() : new TreeSet<>(CODES).toString();",
            "static final Set<String> CODES = Set.of(\"a\", \"b\");"),
        arguments(
            "Map<Color, Integer> counts = new HashMap<>(); counts.merge(Color.RED, 1, Integer::sum); return counts.get(Color.RED) + new EnumMap<>(counts).toString();",
            ""),
        arguments(
            "return RATES.get(\"a\");",
            "static final Map<String, Integer> RATES = new HashMap<>(); static { addRate(\"a\"); } static void addRate(String code) { RATES.put(code, 1); }"),
        arguments(
            "return new Delay(1).waitingMinutes() + notifyCustomer();",
            "record Delay(int waitingMinutes) {} int notifyCustomer() { return 1; }"),
        arguments(
            "List<Integer> copy = new ArrayList<>(DEFAULTS); copy.add(1); int[] limits = LIMITS.clone(); limits[0]++; return copy;",
            "static final List<Integer> DEFAULTS = List.of(1); static final int[] LIMITS = {1};"),
        arguments(
            "return Utilities.twice(1);",
            "static class Utilities { static int twice(int n) { return 2 * n; } static long readClock() { return System.nanoTime(); } }"),
        arguments(
            "Source source = () -> 1; return source.read();",
            "interface Source { long read(); } static class Unused implements Source { public long read() { return System.nanoTime(); } }"),
        arguments(
            "return add.getClass().getSimpleName();",
            "@Effect(type = \"sample\", name = \"stamp\") static class Stamp implements EffectHandler<Add, Add> { public Add runEffect(Add add, EffectContext context) { return new Add((int) System.nanoTime()); } public Add createFailureEvent(Add add, String message) { return add; } }"));
  }

  @ParameterizedTest(name = "{0}: {1}")
  @MethodSource("listViolations")
  void refusesNondeterministicCode(Hazard hazard, String body, String members) {
    Release release = compileRelease(body, members);
    assertThatThrownBy(() -> ReleaseChecks.checkDeterminism(release))
        .isInstanceOf(PinlogException.class)
        .hasMessageContaining(hazard.getExplanation());
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listDeterministicCode")
  void acceptsDeterministicCode(String body, String members) {
    Release release = compileRelease(body, members);
    assertThatCode(() -> ReleaseChecks.checkDeterminism(release)).doesNotThrowAnyException();
  }

  @Test
  void patchIsRefusedOnlyForTheViolationsThatItAdds() {
    String body = "return context.getKey() == \"none\" ? null : readValue();";
    Release original = compileRelease(body, "long readValue() { return 1; }");
    ReleaseChecks.checkPatch(original, compileRelease(body, "long readValue() { return 2; }"));
    ReleaseChecks.checkPatch(
        original, compileRelease("\n" + body, "long readValue() { return 1; }"));
    Release repeated =
        compileRelease(
            "if (context.getKey() == \"other\") return null; " + body,
            "long readValue() { return 1; }");
    assertThatThrownBy(() -> ReleaseChecks.checkPatch(original, repeated))
        .hasMessageContaining(Hazard.REFERENCE_COMPARISON.getExplanation());
    Release faulty = compileRelease(body, "long readValue() { return System.nanoTime(); }");
    assertThatThrownBy(() -> ReleaseChecks.checkPatch(original, faulty))
        .hasMessageContaining(Hazard.CLOCK.getExplanation());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | refusal.findSignal(Credit.class).get().fee().computeCents()
          true  | getSignal(refusal, Credit.class).fee().computeCents()
          false | getSignal(refusal, Credit.class).fee().cents()
          """)
  void scansOnlyTheReachableCodeOfARefusedSignal(boolean isRefused, String expression) {
    Release release =
        compileRelease(
            "return null;",
            """
            record Credit(Fee fee) {}
            record Fee(long cents) {
              Fee() { this(System.nanoTime()); }
              long computeCents() { return System.nanoTime(); }
            }
            static <T> T getSignal(SignalRefusal refusal, Class<T> type) { return refusal.findSignal(type).get(); }
            long readCents(SignalRefusal refusal) { return %s; }
            """
                .formatted(expression));
    assertThat(ReleaseChecks.findNondeterminism(release).isPresent()).isEqualTo(isRefused);
  }

  @Test
  void reportsCallPath() {
    Release release =
        compileRelease(
            "return Ids.createId();",
            "static class Ids { static Object createId() { return UUID.randomUUID(); } }");
    assertThatThrownBy(() -> ReleaseChecks.checkDeterminism(release))
        .hasMessageContaining(
            """
        java.util.UUID.randomUUID is random; use Context.getRandom or Context.createId
            at Sample$Ids.createId(Source0.java:15)
            at Sample.compute(Source0.java:14)
            at Sample.applyEvent(Source0.java:13)""");
  }

  @Test
  void skipsClassesDeclaredDeterministic() {
    Map<String, byte[]> entries =
        ReleaseCompiler.compileClasses(
            SOURCE.formatted(
                "return Memo.getValue();",
                "static class Memo { static String value; static String getValue() { return value == null ? value = \"a\" : value; } }"));
    assertThatThrownBy(
            () -> ReleaseChecks.checkDeterminism(Release.load(ReleaseCompiler.createJar(entries))))
        .hasMessageContaining("Sample$Memo.value");
    entries.put(
        "META-INF/pinlog/deterministic-classes", "\uFEFFSample$Memo\r\n\r\n".getBytes(UTF_8));
    assertThatCode(
            () -> ReleaseChecks.checkDeterminism(Release.load(ReleaseCompiler.createJar(entries))))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true | java.util.logging.Logger.getGlobal().fine(\"call\"); return 1;",
        "true | throw new IllegalStateException(String.format(\"%d\", 1));",
        "true | try { return value.toString(); } catch (Exception e) { return System.identityHashCode(value); }",
        "true | return Constants.LIMIT;",
        "false | return Constants.SEED;",
        "false | return String.format(\"%d\", 1);",
        "false | try { return value.toString(); } catch (Exception e) { return Math.random(); }"
      })
  void exemptsDiagnosticsOnlyInLibraries(boolean acceptedInLibrary, String body) {
    Map<String, byte[]> entries =
        ReleaseCompiler.compileClasses(
            SOURCE.formatted("return Library.call(add);", ""),
            "class Library { static Object call(Object value) { " + body + " } }",
            "class Constants { static final int SEED = (int) System.nanoTime(); static final Integer LIMIT = 1; }");
    ThrowingCallable scan =
        () -> ReleaseChecks.checkDeterminism(Release.load(ReleaseCompiler.createJar(entries)));
    assertThatThrownBy(scan).hasMessageContaining("is not deterministic");

    entries.put(
        "lib/library.jar",
        ReleaseCompiler.createJar(
            Map.of(
                "Library.class",
                entries.remove("Library.class"),
                "Constants.class",
                entries.remove("Constants.class"))));
    if (acceptedInLibrary) {
      assertThatCode(scan).doesNotThrowAnyException();
    } else {
      assertThatThrownBy(scan).hasMessageContaining("deterministic-classes");
    }
  }

  private static Release compileRelease(String body, String members) {
    return Release.load(ReleaseCompiler.compileRelease(SOURCE.formatted(body, members)));
  }
}
