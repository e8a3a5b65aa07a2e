package io.pinlog.worker.deploy.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The real planner beside an account of the fixes that each logic version must run. Code is a set
 * of fixes, as bits, which the planner sees only as a fingerprint.
 *
 * <p>Developers may deploy any earlier code again, omit the code, and overlook a hotfix that was
 * made for a lower version. Any other new code includes the fixes of all versions up to its own: no
 * planner could tell that it does not.
 */
final class BindingModel {
  enum Kind {
    HANDLER,
    CONVERTER,
    PROJECTOR,
    /** Its new schema comes with a new projection version. */
    RAISED_PROJECTOR
  }

  /**
   * The code under test.
   *
   * @param callsLogic whether the fingerprint also depends on the logic version
   * @param changesSchema whether the versions from {@link #NEW_SCHEMA_VERSION} have another event
   */
  record Configuration(Kind kind, boolean callsLogic, boolean changesSchema) {}

  private static final int NEW_SCHEMA_VERSION = 3;
  private static final int MAX_VERSION = 4;
  private static final int OMITTED = -1;
  private static final Pattern FLAG = Pattern.compile("--bind (?!all)\\S+=[\\w+]+");

  private record Jar(int version, int fixes) {}

  /** By logic version: the required fixes, and those of them that no reversal may take away. */
  private record Account(List<Integer> required, List<Integer> settled) {
    Account copy() {
      return new Account(new ArrayList<>(required), new ArrayList<>(settled));
    }

    void require(int version, int fixes) {
      required.set(version, required.get(version) | fixes);
    }
  }

  final List<String> trace = new ArrayList<>();
  private final Configuration configuration;
  private final CommandRunner runner = new CommandRunner();
  private final Map<String, Jar> jars = new HashMap<>();
  private final Set<String> deployedFingerprints = new HashSet<>();

  /** The fixes that were deployed for a version while a higher one existed. */
  private final Map<Integer, Integer> hotfixesByVersion = new HashMap<>();

  /** What the JARs of each version have had. Its developers overlook none of that. */
  private final Map<Integer, Integer> fixesByVersion = new HashMap<>();

  private final List<Account> accounts = new ArrayList<>();
  private Account account =
      new Account(new ArrayList<>(List.of(0, 0, 0, 0, 0)), new ArrayList<>(List.of(0, 0, 0, 0, 0)));
  private boolean isLinear = true;

  BindingModel(Configuration configuration) {
    this.configuration = configuration;
    defineJar(new Jar(1, 0));
    runner.runCommand("deploy " + formatName(new Jar(1, 0)));
    deployedFingerprints.add(formatFingerprint(new Jar(1, 0)));
    accounts.add(account.copy());
  }

  private BindingModel(BindingModel other) {
    configuration = other.configuration;
    trace.addAll(other.trace);
    runner.application.state = other.runner.application.state;
    runner.application.generations.addAll(other.runner.application.generations);
    runner.application.manifests.putAll(other.runner.application.manifests);
    jars.putAll(other.jars);
    deployedFingerprints.addAll(other.deployedFingerprints);
    fixesByVersion.putAll(other.fixesByVersion);
    hotfixesByVersion.putAll(other.hotfixesByVersion);
    other.accounts.forEach(earlier -> accounts.add(earlier.copy()));
    account = other.account.copy();
    isLinear = other.isLinear;
  }

  /** Runs and checks every possible command, and counts the outcomes in {@code counts}. */
  List<BindingModel> listSuccessors(Map<String, Integer> counts) {
    List<String> commands =
        new ArrayList<>(
            List.of(
                "rollback",
                "rollback --park",
                "rollback --to 1 --keep",
                "rollback --to 1 --park",
                "patch patch" + trace.size()));
    if (runner.application.state.getTakeoverGeneration() != 0) {
      commands.addAll(List.of("mismatch", "finalize"));
    }
    Deployments.getRetainedReleases(runner.application.state)
        .forEach(release -> commands.add("retire " + JarSpecs.getName(release)));
    for (Jar jar : listJars()) {
      defineJar(jar);
      commands.add("deploy %s --takeover".formatted(formatName(jar)));
      if (jar.version() > getType().getStartVersion()) {
        commands.add("deploy %s --takeover --ramp 10".formatted(formatName(jar)));
      }
    }
    List<BindingModel> successors = new ArrayList<>();
    commands.forEach(command -> addSuccessors(command, successors, counts));
    return successors;
  }

  private void addSuccessors(
      String command, List<BindingModel> successors, Map<String, Integer> counts) {
    BindingModel next = new BindingModel(this);
    next.trace.add(command);
    String refusal = null;
    try {
      next.runCommand(command);
    } catch (PinlogException e) {
      refusal = String.valueOf(e.getMessage());
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(next.describeState(), e);
    }
    String verb = command.replaceFirst(" .*", "");
    if (refusal == null) {
      if (!next.runner.getDeployment().equals(runner.getDeployment())) {
        counts.merge(verb + (command.contains("--bind") ? " --bind" : ""), 1, Integer::sum);
        successors.add(next);
      }
    } else if (verb.equals("deploy") && refusal.contains("could lose a fix")) {
      assertThat(command).as("%s%n%s", next.describeState(), refusal).doesNotContain("--bind");
      assertThat(isLinear && next.isNextChange(getJar(command)))
          .as("an ordinary deploy is refused: %s%n%s", next.describeState(), refusal)
          .isFalse();
      List<String> flags = FLAG.matcher(refusal).results().map(MatchResult::group).toList();
      for (boolean keeps : List.of(true, false)) {
        List<String> chosen =
            flags.stream().filter(flag -> flag.endsWith("keep") == keeps).toList();
        assertThat(flags).isNotEmpty();
        if (!chosen.isEmpty()) {
          addSuccessors(command + " " + String.join(" ", chosen), successors, counts);
        }
      }
    } else {
      assertThat(refusal)
          .as(next.describeState())
          .containsAnyOf("cannot be retired", "a retired release", "no earlier deploy");
    }
  }

  private Set<Jar> listJars() {
    Set<Jar> candidates = new LinkedHashSet<>();
    int newFix = 1 << trace.size();
    int startVersion = getType().getStartVersion();
    for (int version = Math.max(1, startVersion - 1);
        version <= Math.min(MAX_VERSION, startVersion + 2);
        version++) {
      int latest = getLatestFixes(version);
      int overlooked = 0;
      for (int lower = 1; lower < version; lower++) {
        overlooked |= hotfixesByVersion.getOrDefault(lower, 0);
        overlooked &= ~fixesByVersion.getOrDefault(lower + 1, 0);
      }
      for (int fixes : List.of(latest, latest | newFix, (latest & ~overlooked) | newFix)) {
        candidates.add(new Jar(version, fixes));
      }
      // A missing projection needs its own flag.
      if (configuration.kind().compareTo(Kind.PROJECTOR) < 0
          && !hasNewRequest(Math.max(version, startVersion))) {
        candidates.add(new Jar(version, OMITTED));
      }
      for (Jar earlier : List.copyOf(jars.values())) {
        Jar stale = new Jar(version, earlier.fixes());
        if (deployedFingerprints.contains(formatFingerprint(stale))) {
          candidates.add(stale);
        }
      }
    }
    return candidates;
  }

  private int getLatestFixes(int version) {
    return account.required().subList(0, version + 1).stream().reduce(0, (a, b) -> a | b);
  }

  /** Returns whether {@code jar} is what a team with one branch deploys. */
  private boolean isNextChange(Jar jar) {
    int latest = getLatestFixes(MAX_VERSION);
    int startVersion = getType().getStartVersion();
    int highest = Math.max(startVersion, getType().getRampVersion());
    return jar.version() >= highest
        && Deployments.listAssignments(getType()).stream()
            .allMatch(assignment -> assignment.getLogicVersion() <= jar.version())
        && (jar.fixes() == OMITTED
            ? highest == startVersion
            : jar.fixes() == latest || jar.fixes() == (latest | (1 << (trace.size() - 1))));
  }

  private void runCommand(String command) {
    StreamTypeDeployment before = getType();
    long parent = runner.application.state.getParentGeneration();
    long takeover = runner.application.state.getTakeoverGeneration();
    if (command.startsWith("deploy")) {
      isLinear &= isNextChange(getJar(command));
    } else if (command.startsWith("patch")
        || command.contains("--to")
        || command.equals("mismatch")) {
      isLinear = false;
    }
    Binding running = configuration.kind() == Kind.CONVERTER ? findBinding(1, 0) : null;
    String notes = runner.runCommand(command);
    if (running != null && command.contains("--ramp") && !command.contains("--bind")) {
      assertThat(findBinding(1, 0).getRelease())
          .as("the converter of the streams outside the ramp")
          .isEqualTo(running.getRelease());
    }
    long generation = runner.getDeployment().getGeneration();
    if (generation == accounts.size()) {
      checkTable();
      return;
    }
    if (runner.application.state.getTakeoverGeneration() == generation) {
      account = new Account(account.required(), new ArrayList<>(account.required()));
    }
    if (command.startsWith("deploy")) {
      recordDeploy(getJar(command), command, before, notes);
    } else if (command.startsWith("rollback")) {
      recordRollback(command.contains("--to") ? 1 : parent);
    } else if (command.equals("mismatch")) {
      accounts.subList((int) takeover - 1, accounts.size()).forEach(BindingModel::revertTakeover);
      revertTakeover(account);
    }
    for (int version = 1; version <= MAX_VERSION; version++) {
      if (command.contains("--bind")) {
        account.required().set(version, account.required().get(version) & getBoundFixes(version));
      } else if (command.startsWith("retire") && findAssignment(getType(), version) == null) {
        account.required().set(version, 0);
      }
    }
    while (accounts.size() < generation) {
      accounts.add(account.copy());
    }
    checkTable();
  }

  private void recordDeploy(Jar jar, String command, StreamTypeDeployment before, String notes) {
    int version = jar.version();
    int startVersion = before.getStartVersion();
    boolean isRamp = command.contains("--ramp");
    boolean isNew = findAssignment(before, version) == null;
    boolean isTakeover =
        runner.application.state.getTakeoverGeneration() == runner.getDeployment().getGeneration();
    int newFixes = jar.fixes() == OMITTED ? 0 : jar.fixes() & ~getLatestFixes(MAX_VERSION);
    if (version < startVersion) {
      // An outdated JAR must run its new fix or be refused, unless the fix is in another schema.
      account.require(
          version, command.contains("--bind") || isNew ? 0 : newFixes & (1 << (trace.size() - 1)));
      return;
    }
    boolean isHandler = configuration.kind() == Kind.HANDLER;
    if (!isRamp && (isNew || !isHandler || jar.fixes() != OMITTED)) {
      account.required().subList(startVersion, version).stream()
          .toList()
          .forEach(fixes -> account.require(version, fixes));
    } else if (isNew) {
      account.require(version, account.required().get(startVersion));
    }
    if (jar.fixes() == OMITTED) {
      return;
    }
    if (isRamp
        && !isHandler
        && account.required().get(version) != 0
        && deployedFingerprints.contains(formatFingerprint(jar))) {
      // Earlier code that does not run yet displaces no pending fix.
      return;
    } else if (!command.contains("keep")) {
      deployedFingerprints.add(formatFingerprint(jar));
    }
    // A flag also confirms that the JAR has all that it needs of the earlier hotfixes.
    int confirmed =
        command.contains("--bind") && !command.contains("keep") ? getLatestFixes(version) : 0;
    fixesByVersion.merge(version, jar.fixes() | confirmed, (a, b) -> a | b);
    boolean hasHigherVersion =
        Deployments.listAssignments(before).stream()
            .anyMatch(assignment -> assignment.getLogicVersion() > version);
    if (!isRamp && hasHigherVersion) {
      hotfixesByVersion.merge(version, newFixes, (a, b) -> a | b);
    } else if (!isRamp && !command.contains("keep")) {
      hotfixesByVersion.remove(version);
    }
    for (int other = 1; other <= MAX_VERSION; other++) {
      int fixes = 0;
      if (other == version) {
        // The converter or projector of a ramp counts only where it adds a fix.
        fixes = isRamp ? newFixes : jar.fixes();
      } else if (isHandler && !isRamp && Deployments.findAssignment(getType(), other) != null) {
        boolean isReached = hasNewRequest(other) == hasNewRequest(version);
        if (other > version && newFixes != 0 && !isReached) {
          assertThat(notes).contains("Warning: handler/claim/pay");
        }
        fixes = !isReached ? 0 : other < version ? jar.fixes() : newFixes;
      }
      account.require(other, fixes);
      if (!isTakeover && !isShadowed(jar) && !command.contains("keep")) {
        account.settled().set(other, account.settled().get(other) | fixes);
      }
    }
  }

  private boolean isShadowed(Jar jar) {
    VersionAssignment assignment = findAssignment(getType(), jar.version());
    return assignment != null
        && !assignment.getShadowRelease().isEmpty()
        && JarSpecs.getName(assignment.getRelease()).equals(formatName(jar));
  }

  private void recordRollback(long target) {
    Account restored = accounts.get((int) target - 1).copy();
    boolean keeps = trace.getLast().contains("--keep");
    for (int version = 1; version <= MAX_VERSION; version++) {
      if (findAssignment(getType(), version) == null) {
        restored.required().set(version, 0);
      } else if (keeps && version > 1) {
        restored
            .required()
            .set(
                version,
                configuration.kind() == Kind.HANDLER ? account.required().get(version) : 0);
      }
    }
    account = restored;
  }

  private static void revertTakeover(Account reverted) {
    for (int version = 1; version <= MAX_VERSION; version++) {
      reverted
          .required()
          .set(version, reverted.required().get(version) & reverted.settled().get(version));
    }
  }

  private void checkTable() {
    Set<ByteString> retained = Deployments.getRetainedReleases(runner.application.state);
    ReleaseCode code =
        new ReleaseCode(
            runner.application::getManifest,
            runner.application::getManifest,
            runner.application::getLibraryHashes);
    for (Binding binding : runner.getDeployment().getBindingTable().getBindingsList()) {
      assertThat(retained).contains(binding.getRelease());
      // The pending code of a projector may have another projection version.
      assertThat(
              code.hasCode(binding.getRelease(), binding.getKey())
                  || (configuration.kind() == Kind.RAISED_PROJECTOR && binding.getMaxVersion() > 0))
          .isTrue();
    }
    for (VersionAssignment assignment : getType().getVersionsList()) {
      int version = assignment.getLogicVersion();
      if (configuration.kind() == Kind.HANDLER || version == getType().getStartVersion()) {
        Binding binding = findBinding(version, configuration.kind() == Kind.HANDLER ? version : 0);
        assertThat(binding.getState()).isNotEqualTo(BindingState.BINDING_SUSPENDED);
        assertThat(account.required().get(version) & ~getFixes(binding))
            .as("the fixes that version %d has lost", version)
            .isZero();
      }
    }
  }

  /** Includes the pending code of a ramp. */
  private int getBoundFixes(int version) {
    if (findAssignment(getType(), version) == null) {
      return 0;
    }
    return BindingKeys.findBinding(
            runner.getDeployment().getBindingTable(), getKey(version), version)
        .map(this::getFixes)
        .orElseGet(() -> getFixes(findBinding(version, 0)));
  }

  private Binding findBinding(int version, int boundVersion) {
    return BindingKeys.findBinding(
            runner.getDeployment().getBindingTable(), getKey(version), boundVersion)
        .orElseThrow();
  }

  private int getFixes(Binding binding) {
    return getJar("deploy " + JarSpecs.getName(binding.getRelease()).replace("+", "")).fixes();
  }

  private BindingKey getKey(int version) {
    return switch (configuration.kind()) {
      case HANDLER ->
          BindingKeys.createHandlerKey("claim", "pay", "Pay", hasNewRequest(version) ? 2 : 1);
      case CONVERTER -> BindingKeys.createConverterKey(true, "claim", "In", 1);
      case PROJECTOR, RAISED_PROJECTOR ->
          BindingKeys.createProjectorKey(runner.getDeployment().getProjections(0), "", 0);
    };
  }

  private boolean hasNewRequest(int version) {
    return configuration.kind() == Kind.HANDLER && hasNewSchema(version);
  }

  private boolean hasNewSchema(int version) {
    return configuration.changesSchema() && version >= NEW_SCHEMA_VERSION;
  }

  /** The logic changes with the code, so that a version's second JAR is a takeover. */
  private void defineJar(Jar jar) {
    if (jars.put(formatName(jar), jar) != null) {
      return;
    }
    String fingerprint = formatFingerprint(jar);
    boolean isNew = hasNewSchema(jar.version());
    String words =
        switch (configuration.kind()) {
          case HANDLER -> "handler=" + fingerprint + (isNew ? " requests=Pay2 schedules=Pay2" : "");
          case CONVERTER -> "up=In1>In%d:%s".formatted(isNew ? 3 : 2, fingerprint);
          case RAISED_PROJECTOR -> "projector=" + fingerprint + (isNew ? " projection=2" : "");
          case PROJECTOR ->
              "projector=" + fingerprint + (isNew ? " events=Done1,Fee1 emits=Fee1" : "");
        };
    runner.runCommand(
        "jar %s v%d logic=%d reads=Done1,In1 %s"
            .formatted(
                formatName(jar),
                jar.version(),
                jar.fixes() & 0b0101,
                jar.fixes() == OMITTED ? "" : words));
  }

  private String formatFingerprint(Jar jar) {
    return "%d-%d-%b"
        .formatted(
            jar.fixes(),
            configuration.callsLogic() ? jar.version() : 0,
            hasNewSchema(jar.version()));
  }

  private static String formatName(Jar jar) {
    return (char) ('A' + jar.version() - 1)
        + (jar.fixes() == OMITTED ? "x" : Integer.toString(jar.fixes(), 32));
  }

  private Jar getJar(String command) {
    return requireNonNull(jars.get(command.replaceFirst("deploy (\\S+).*", "$1")));
  }

  private StreamTypeDeployment getType() {
    return runner.application.getStreamType();
  }

  private static @Nullable VersionAssignment findAssignment(
      StreamTypeDeployment type, int version) {
    return Deployments.listAssignments(type).stream()
        .filter(assignment -> assignment.getLogicVersion() == version)
        .findAny()
        .orElse(null);
  }

  /** A JAR's name is its version as a letter, and its fixes in base 32, or x without the code. */
  private String describeState() {
    return "%s after %s: %s, required %s"
        .formatted(configuration, trace, runner.formatTable(""), account.required());
  }
}
