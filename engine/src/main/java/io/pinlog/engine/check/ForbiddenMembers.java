package io.pinlog.engine.check;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * The JDK members that are nondeterministic whatever their arguments. A member is written as {@code
 * owner.name(descriptor} or, for a field, {@code owner.name:}; each pattern matches a prefix.
 */
final class ForbiddenMembers {
  private static final String WITHOUT_LOCALE = "\\((?![^)]*Ljava/util/Locale;)";
  private static final String WITHOUT_CHARSET = "(?![^)]*(Ljava/nio/charset/|Ljava/lang/String;))";
  private static final Map<Hazard, Pattern> PATTERNS = new EnumMap<>(Hazard.class);

  static {
    addRule(
        Hazard.CLOCK,
        "java/lang/System\\.(currentTimeMillis|nanoTime)\\(",
        "java/time/[\\w/]+\\.(now|dateNow)\\((?!Ljava/time/Clock;)",
        "java/time/(Clock|InstantSource)\\.(system|tick[A-Z])",
        "java/util/Date\\.<init>\\(\\)",
        "java/util/Calendar\\.getInstance",
        "java/util/GregorianCalendar\\.<init>\\((?!I)");
    addRule(
        Hazard.RANDOMNESS,
        "java/lang/(Strict)?Math\\.random\\(",
        "java/util/(Splittable)?Random\\.<init>\\(\\)",
        "java/util/UUID\\.randomUUID",
        "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)",
        "java/util/concurrent/ThreadLocalRandom\\.",
        "java/util/random/(RandomGeneratorFactory\\.|[\\w$]+\\.(of|getDefault)\\()",
        "java/security/(SecureRandom|KeyPairGenerator)\\.",
        "javax/crypto/KeyGenerator\\.");
    addRule(
        Hazard.INPUT_OUTPUT,
        "java/io/(File(InputStream|OutputStream|Reader|Writer|Descriptor)?|RandomAccessFile|Console)\\.",
        "java/(io/Print(Stream|Writer)|util/Formatter)\\.<init>\\(Ljava/lang/String;",
        "java/lang/System\\.(in:|out:|err:|console|getLogger|inheritedChannel|set(In|Out|Err))",
        "java/lang/IO\\.",
        "java/net/(?!URI\\.|URL(En|De)coder\\.|IDN\\.|\\w+Exception\\.)",
        "java/nio/(file|channels)/",
        "java/sql/(DriverManager|Connection)\\.",
        "java/util/(logging/|prefs/|zip/ZipFile\\.|jar/JarFile\\.)",
        "java/rmi/|javax/(net|naming|sql)/");
    addRule(
        Hazard.ENVIRONMENT,
        "java/lang/System\\.(getenv|[gs]etPropert|clearProperty|lineSeparator|exit|gc)",
        "java/lang/(Integer\\.getInteger|Long\\.getLong|Boolean\\.getBoolean)",
        "java/lang/(Runtime\\.|Process|management/|ref/)",
        "java/util/WeakHashMap\\.");
    addRule(
        Hazard.THREADS,
        "java/lang/(Thread|ThreadGroup|(Inheritable)?ThreadLocal)\\.",
        "java/lang/Object\\.(wait\\((J|JI)?\\)|notify(All)?\\(\\))",
        "java/util/Timer\\.",
        "java/util/[\\w/]+\\.parallel(Stream|SetAll|Prefix)?\\(",
        "java/util/concurrent/(\\w*Executor|ForkJoin|StructuredTaskScope|SubmissionPublisher)",
        "java/util/concurrent/Completable\\w+\\.(\\w+Async|\\w+Timeout|delayedExecutor)",
        "java/util/stream/Gatherers\\.mapConcurrent");
    addRule(
        Hazard.REFLECTION,
        "java/lang/Class\\.(forName|newInstance|get(Declared)?(Method|Field|Constructor)|getRecordComponents)",
        "java/lang/ClassLoader\\.(?!getResourceAsStream)",
        "java/lang/reflect/(?!Array\\.)",
        "java/lang/invoke/(MethodHandle|VarHandle)",
        "java/lang/(foreign/|StackWalker\\.|System\\.load)",
        "[\\w/$]+\\.getStackTrace\\(\\)\\[Ljava/lang/StackTraceElement;",
        "java/(util/ServiceLoader|io/ObjectInputStream)\\.",
        "sun/|jdk/internal/");
    addRule(
        Hazard.IDENTITY_HASH,
        "java/lang/System\\.identityHashCode",
        "java/util/Objects\\.toIdentityString");
    addRule(
        Hazard.DEFAULT_LOCALE,
        "java/util/Locale\\.([gs]etDefault|getDisplay\\w+\\(\\))",
        "java/lang/String\\.to(Upper|Lower)Case\\(\\)",
        "java/text/\\w+\\.get\\w*Instance" + WITHOUT_LOCALE,
        "java/text/(MessageFormat|\\w+FormatSymbols)\\.<init>" + WITHOUT_LOCALE,
        "java/text/MessageFormat\\.format\\(Ljava/lang/String;",
        "java/text/DecimalFormat\\.<init>\\((Ljava/lang/String;)?\\)",
        "java/util/Formatter\\.<init>" + WITHOUT_LOCALE,
        "java/util/Currency\\.get(Symbol|DisplayName)\\(\\)",
        "java/util/ResourceBundle\\.getBundle",
        "java/time/format/DecimalStyle\\.ofDefaultLocale");
    addRule(
        Hazard.DEFAULT_TIME_ZONE,
        "java/time/ZoneId\\.systemDefault|java/time/ZoneOffset\\.systemDefault",
        "java/util/TimeZone\\.[gs]etDefault",
        "java/(text/SimpleDateFormat|util/GregorianCalendar)\\.<init>",
        "java/util/Date\\.(<init>\\([IL]|parse|toString|toLocaleString|[gs]et(?!Time\\(|Class))",
        "java/sql/(Date|Time|Timestamp)\\.(valueOf|toLocal|toString)");
    addRule(
        Hazard.TIME_ZONE_RULES,
        "java/time/(Zone(Id|Offset)\\.getAvailableZoneIds|ZonedDateTime\\.parse|zone/ZoneRulesProvider\\.)",
        "java/time/format/DateTimeFormatter(\\.ISO_ZONED_DATE_TIME|Builder\\.append\\w*Zone)",
        "java/util/TimeZone\\.(getTimeZone\\(Ljava/lang/String;|getAvailableIDs|availableIDs)");
    addRule(
        Hazard.LOCALE_DATA,
        "java/time/format/DateTimeFormatter(\\.ofLocalized|Builder\\.(appendLocalized\\(|getLocalized))",
        "java/text/\\w+\\.get(Currency|CompactNumber|Percent|Date|Time|DateTime)Instance",
        "java/text/(Collator|BreakIterator)\\.get\\w*Instance",
        "java/util/Currency\\.get(Symbol|DisplayName|Available|Instance\\(Ljava/util/Locale;)",
        "java/util/Locale\\.(getDisplay|getISO(Countries|Languages)|getAvailable|availableLocales)");
    addRule(
        Hazard.APPROXIMATE_MATH,
        "java/lang/Math\\.(a?(sin|cos|tan)[h2]?|exp(m1)?|log(10|1p)?|pow|cbrt|hypot)\\(");
    addRule(
        Hazard.DEFAULT_CHARSET,
        "java/nio/charset/Charset\\.defaultCharset",
        "java/lang/String\\.getBytes\\(\\)",
        "java/lang/String\\.<init>\\(\\[B(II)?\\)",
        "java/(io/(InputStreamReader|OutputStreamWriter|Print(Stream|Writer))|util/Scanner)\\.<init>\\(Ljava/io/(In|Out)putStream;"
            + WITHOUT_CHARSET,
        "java/io/ByteArrayOutputStream\\.toString\\(\\)",
        "java/net/URL(En|De)coder\\.\\w+\\(Ljava/lang/String;\\)");
  }

  private ForbiddenMembers() {}

  static Optional<Hazard> findHazard(String member) {
    return PATTERNS.entrySet().stream()
        .filter(rule -> rule.getValue().matcher(member).lookingAt())
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Returns the members that {@code instruction} uses, method references included. */
  static List<String> listReferences(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return List.of(call.owner + "." + call.name + call.desc);
    } else if (instruction instanceof FieldInsnNode access) {
      return List.of(access.owner + "." + access.name + ":");
    } else if (instruction instanceof InvokeDynamicInsnNode call) {
      return Stream.of(call.bsmArgs)
          .filter(Handle.class::isInstance)
          .map(Handle.class::cast)
          .filter(handle -> handle.getTag() >= Opcodes.H_INVOKEVIRTUAL)
          .map(handle -> handle.getOwner() + "." + handle.getName() + handle.getDesc())
          .toList();
    }
    return List.of();
  }

  private static void addRule(Hazard hazard, String... patterns) {
    PATTERNS.put(hazard, Pattern.compile(String.join("|", patterns)));
  }
}
