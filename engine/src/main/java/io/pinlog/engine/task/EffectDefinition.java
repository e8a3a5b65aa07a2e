package io.pinlog.engine.task;

import io.pinlog.api.Backoff;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.Tasks;
import io.pinlog.api.Traces;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.json.PayloadCodec;
import io.pinlog.engine.loading.JdbcDrivers;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.engine.schema.Converter;
import io.pinlog.engine.schema.PayloadReader;
import io.pinlog.sdk.Effect;
import io.pinlog.sdk.EffectContext;
import io.pinlog.sdk.EffectHandler;
import io.pinlog.sdk.NonRetryableException;
import io.pinlog.sdk.RemoteEffectHandler;
import io.pinlog.sdk.Secrets;
import io.pinlog.sdk.Upcaster;
import java.lang.reflect.Constructor;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An effect handler and its policy, which the caller enforces. Thread-safe. */
public final class EffectDefinition {
  private static final double MIN_ATTEMPTS_PER_SECOND = 0.001;

  private final Codecs codecs;
  private final Codecs resultEncoder;
  private final Effect policy;
  private final Constructor<?> constructor;
  private final PayloadReader requestReader;
  private final List<PayloadCodec> resultCodecs;

  /** The definition that holds the one open handler of all variants. */
  private final EffectDefinition owner;

  private final Map<Integer, EffectDefinition> variantsByEngineVersion = new ConcurrentHashMap<>();

  /** Guards {@link #handler}. Waiting for it must end when an attempt times out. */
  private final ReentrantLock lock = new ReentrantLock();

  private @Nullable EffectHandler<Object, Object> handler;
  private volatile boolean hasOpened;

  public EffectDefinition(Codecs codecs, Class<?> type, Effect policy) {
    this(codecs, codecs, type, policy, null);
  }

  private EffectDefinition(
      Codecs codecs,
      Codecs resultEncoder,
      Class<?> type,
      Effect policy,
      @Nullable EffectDefinition owner) {
    this.codecs = codecs;
    this.resultEncoder = resultEncoder;
    this.owner = owner == null ? this : owner;
    this.policy = policy;
    StreamIds.validateName("effect name", policy.name());
    StreamIds.validateName("stream type", policy.type());
    UserCode.checkDeclaration(
        policy.timeoutMs() > 0
            && policy.maxAttempts() > 0
            && policy.maxConcurrency() > 0
            && policy.initialBackoffMs() >= 0
            && policy.maxBackoffMs() >= 0,
        "expected a positive timeoutMs, maxAttempts and maxConcurrency and no negative backoff, found "
            + policy);
    constructor = UserCode.findConstructor(type);
    checkRemotePolicy(type, policy);
    List<Converter> upcasters = Converter.findConverters(List.of(type), Upcaster.class);
    requestReader =
        new PayloadReader(
            codecs,
            codecs.listEventCodecs(codecs.resolveTypeArgument(type, EffectHandler.class, 0)),
            upcasters,
            codecs::getEventCodec);
    resultCodecs =
        resultEncoder.listEventCodecs(codecs.resolveTypeArgument(type, EffectHandler.class, 1));
  }

  /** Returns the same handler with the codecs of one engine version. */
  public EffectDefinition getVariant(Codecs requestCodecs, Codecs stepCodecs) {
    return owner.variantsByEngineVersion.computeIfAbsent(
        stepCodecs.getEngineVersion(),
        unused ->
            new EffectDefinition(requestCodecs, stepCodecs, getHandlerClass(), policy, owner));
  }

  private static void checkRemotePolicy(Class<?> type, Effect policy) {
    double rate = policy.maxAttemptsPerSecond();
    UserCode.checkDeclaration(
        rate == 0 || (rate >= MIN_ATTEMPTS_PER_SECOND && Double.isFinite(rate)),
        "expected a maxAttemptsPerSecond of 0 or at least %s, found %s"
            .formatted(MIN_ATTEMPTS_PER_SECOND, rate));
    boolean isRemote = RemoteEffectHandler.class.isAssignableFrom(type);
    long maxTimeoutMs = isRemote ? policy.timeoutMs() : 0;
    UserCode.checkDeclaration(
        policy.heartbeatTimeoutMs() >= 0 && policy.heartbeatTimeoutMs() <= maxTimeoutMs,
        "expected %s, found %d"
            .formatted(
                isRemote
                    ? "a heartbeatTimeoutMs from 0 to the timeoutMs of " + maxTimeoutMs
                    : "a heartbeatTimeoutMs only in a RemoteEffectHandler",
                policy.heartbeatTimeoutMs()));
    UserCode.checkDeclaration(
        !isRemote
            || Stream.of(type.getMethods())
                .filter(method -> method.getName().equals("runEffect"))
                .allMatch(method -> method.getDeclaringClass() == RemoteEffectHandler.class),
        "expected no runEffect in a RemoteEffectHandler, because it would never run");
  }

  public boolean isRemote() {
    return RemoteEffectHandler.class.isAssignableFrom(constructor.getDeclaringClass());
  }

  public long getHeartbeatTimeoutMs() {
    return policy.heartbeatTimeoutMs();
  }

  /** Returns 0 if there is no limit. */
  public double getMaxAttemptsPerSecond() {
    return policy.maxAttemptsPerSecond();
  }

  public String getName() {
    return policy.name();
  }

  public Class<?> getHandlerClass() {
    return constructor.getDeclaringClass();
  }

  /** Returns the classes that decoding a request may instantiate. */
  public List<Class<?>> listDecodedClasses() {
    return listClasses(requestReader.listCodecs());
  }

  /** Returns the classes that a result may contain. */
  public List<Class<?>> listResultClasses() {
    return listClasses(resultCodecs);
  }

  private List<Class<?>> listClasses(List<PayloadCodec> payloadCodecs) {
    Set<Class<?>> classes = new LinkedHashSet<>();
    payloadCodecs.forEach(
        codec -> codecs.collectClasses(codecs.resolveType(codec.type()), classes));
    return List.copyOf(classes);
  }

  public Duration getTimeout() {
    return Duration.ofMillis(policy.timeoutMs());
  }

  public int getMaxAttempts() {
    return policy.maxAttempts();
  }

  public int getMaxConcurrency() {
    return policy.maxConcurrency();
  }

  /** Returns the delay after the failure of {@code attempt}, which counts from 1. */
  public Duration computeBackoff(int attempt) {
    Backoff backoff = new Backoff(policy.initialBackoffMs(), policy.maxBackoffMs());
    return Duration.ofMillis(backoff.computeDelayMs(attempt - 1));
  }

  public boolean canReadRequest(Payload request) {
    return requestReader.canReadPayload(request);
  }

  public boolean needsUpcasting(Payload request) {
    return requestReader.needsUpcasting(request);
  }

  /** Returns the request that a remote service receives. */
  public Payload upcastRequest(Task task) {
    return UserCode.callLogic(() -> codecs.encodeEvent(readRequest(task)));
  }

  /**
   * Throws {@code INVALID_ARGUMENT} unless a remote service may complete with {@code result}.
   * Returns false for another schema version of a result, which only its workflow can check.
   */
  public boolean checkResult(Payload result) {
    for (PayloadCodec codec : resultCodecs) {
      if (codec.matchesPayload(result)) {
        UserCode.callLogic(() -> codec.decodePayload(result));
        return true;
      }
    }
    List<String> names = resultCodecs.stream().map(PayloadCodec::name).sorted().toList();
    if (!names.contains(result.getType())) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "expected noEvent or a result type in %s, found \"%.200s\""
              .formatted(names, result.getType()));
    }
    return false;
  }

  public boolean hasResultsReadableBy(PayloadReader reader) {
    return resultCodecs.stream()
        .allMatch(result -> reader.findCodec(result.name(), result.version()) != null);
  }

  /**
   * Runs one attempt, opening the handler first if needed. It blocks while the handler does. The
   * response has the event, if any, or what the handler threw, after {@code redactor}.
   */
  public HandlerResponse runEffect(
      Task task,
      int attempt,
      Function<String, Optional<String>> secrets,
      UnaryOperator<String> redactor) {
    HandlerResponse.Builder response = HandlerResponse.newBuilder();
    Object result;
    try {
      result = callHandler(task, attempt, secrets);
    } catch (Throwable e) {
      return response.setThrown(describeError(e, redactor)).build();
    }
    try {
      if (result != null) {
        response.setEvent(encodeResult(result));
      }
    } catch (Throwable e) {
      // The handler has succeeded, so neither a retry nor the failure event may follow.
      response.setEvent(
          UnfinishedOutcomes.createInvalidResult(describeError(e, redactor).getMessage()));
    }
    return response.build();
  }

  public static HandlerResponse.Thrown describeError(
      Throwable error, UnaryOperator<String> redactor) {
    String message = Objects.requireNonNullElseGet(error.getMessage(), error::toString);
    return HandlerResponse.Thrown.newBuilder()
        .setDescription("%.2000s".formatted(redactor.apply(error.toString())))
        .setMessage("%.2000s".formatted(redactor.apply(message)))
        .setNonRetryable(error instanceof NonRetryableException)
        .build();
  }

  private @Nullable Object callHandler(
      Task task, int attempt, Function<String, Optional<String>> secrets) throws Exception {
    Object request = readRequest(task);
    try (ClassLoaderScope unused = new ClassLoaderScope(constructor)) {
      return owner
          .openHandler(secrets::apply)
          .runEffect(request, new Attempt(task, attempt, secrets));
    }
  }

  /** A larger event could be neither applied nor kept. */
  private Payload encodeResult(Object result) {
    Payload event = resultEncoder.encodeEvent(result);
    if (event.getData().size() > Protocol.MAX_EVENT_BYTES) {
      throw new PinlogException(
          ErrorCode.LOGIC_FAILED,
          "expected at most %d bytes in %s, found %d"
              .formatted(Protocol.MAX_EVENT_BYTES, event.getType(), event.getData().size()));
    }
    return event;
  }

  /** Uses a handler that is not open, because opening it may be what failed. */
  public @Nullable Payload createFailureEvent(Task task, String message) {
    return UserCode.callLogic(
            () ->
                Optional.ofNullable(createHandler().createFailureEvent(readRequest(task), message))
                    .map(this::encodeResult))
        .orElse(null);
  }

  private Object readRequest(Task task) {
    List<Object> requests =
        UserCode.callLogic(() -> requestReader.readPayload(task.getDecision().getPayload()));
    if (requests.size() != 1) {
      throw new PinlogException(
          ErrorCode.LOGIC_FAILED,
          "Stream %s: expected one request for effect %s from the upcasters, found %s"
              .formatted(task.getStreamId(), getName(), requests.size()));
    }
    return requests.get(0);
  }

  @SuppressWarnings("unchecked") // The reader produces only the handler's own request type.
  private EffectHandler<Object, Object> createHandler() throws ReflectiveOperationException {
    return (EffectHandler<Object, Object>) constructor.newInstance();
  }

  private EffectHandler<Object, Object> openHandler(Secrets secrets) throws Exception {
    lock.lockInterruptibly();
    try {
      if (handler == null) {
        JdbcDrivers.setRegistered(getHandlerClass().getClassLoader(), true);
        hasOpened = true;
        EffectHandler<Object, Object> created = createHandler();
        created.open(secrets);
        handler = created;
      }
      return handler;
    } finally {
      lock.unlock();
    }
  }

  public void closeHandler() {
    lock.lock();
    try (ClassLoaderScope unused = new ClassLoaderScope(constructor)) {
      if (handler != null) {
        handler.close();
      }
    } catch (Exception | LinkageError e) {
      System.getLogger(EffectDefinition.class.getName())
          .log(System.Logger.Level.WARNING, "Closing effect handler " + getName() + " failed", e);
    } finally {
      handler = null;
      lock.unlock();
    }
  }

  /** Call it once all handlers of the release are closed, because they share its drivers. */
  public void deregisterDrivers() {
    if (hasOpened) {
      JdbcDrivers.setRegistered(getHandlerClass().getClassLoader(), false);
    }
  }

  public EffectManifest createManifest() {
    return EffectManifest.newBuilder()
        .setName(getName())
        .setStreamType(policy.type())
        .setRemote(isRemote())
        .addAllRequests(requestReader.describeSchemas())
        .addAllResults(resultCodecs.stream().map(PayloadCodec::describeSchema).toList())
        .build();
  }

  /** Sets the context class loader, through which libraries find their services. */
  private static final class ClassLoaderScope implements AutoCloseable {
    private final @Nullable ClassLoader previous = Thread.currentThread().getContextClassLoader();

    ClassLoaderScope(Constructor<?> handlerConstructor) {
      Thread.currentThread()
          .setContextClassLoader(handlerConstructor.getDeclaringClass().getClassLoader());
    }

    @Override
    public void close() {
      Thread.currentThread().setContextClassLoader(previous);
    }
  }

  private record Attempt(Task task, int number, Function<String, Optional<String>> secrets)
      implements EffectContext {
    @Override
    public String getStreamId() {
      return task.getStreamId();
    }

    @Override
    public String getIdempotencyKey() {
      return Tasks.createIdempotencyKey(task);
    }

    @Override
    public int getAttempt() {
      return number;
    }

    @Override
    public Map<String, String> getTraceHeaders() {
      if (!task.hasTrace()) {
        return Map.of();
      }
      String parent = Traces.formatParent(Traces.createAttemptSpan(task, number));
      String state = task.getTrace().getState();
      return state.isEmpty()
          ? Map.of(Traces.PARENT_HEADER, parent)
          : Map.of(Traces.PARENT_HEADER, parent, Traces.STATE_HEADER, state);
    }

    @Override
    public Optional<String> findSecret(String name) {
      return secrets.apply(name);
    }
  }
}
